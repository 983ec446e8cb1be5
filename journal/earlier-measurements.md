# Measurements of earlier builds

These runs used development builds up to `8b89307a`, mostly on loaded hosts, and were not repeated. [Performance](../docs/performance.md) has the current figures.

## Archive

These are single runs on a RAM disk, at a load average of 75 to 115 on the host. "S3" is SeaweedFS 4.18 on loopback, which has none of a cloud store's latency.

| Measure | Setup | Measured | Target |
|---|---|---|---|
| Archiving rate | `crowded_region.toml` with 24,000 players at 12.5 commands/s each. An archiver on four cores of its own returned after 60 s | 680,000 entries/s on 1.1 cores and 1.0 GiB. It kept up with 300,000 commands/s, and removed 71% of its backlog in 51 s | 300,000 commands/s |
| `history` of one account among 100 million entries | `generate_history URL 100000000 200 10000000`, an example of `zinc-flux-archive`; six lookups | 0.03-0.07 s | 2 s |
| The same in three weeks of 30 s batches | `generate_history URL 100000000 60480 1000000`; three lookups each | 0.07-0.13 s; on S3, 0.13-0.18 s | 2 s |
| DuckDB on those 60,480 files, four threads | One account; the sum of one day | 11 s; 3.1 s | |
| Restore of Zirconia from S3 | A cut of 135 MiB, from `zirconia.toml` on 12 nodes | 6.8 and 7.7 s on 12 nodes; 10 s on 200 | 30 s |
| Restore of 10 million accounts | The import of `tools/large_state.py`, with 200 regions and 256 bytes of state each; 2.8 GiB on three nodes | 51 s | 10 minutes |

The cost comes from runs of `zirconia.toml` on 24 nodes and six reserved cores, for 40 s without an archiver, 90 s with one, and 30 s without. The crowded region ran once, for 20, 40 and 20 s.

| Measure | Without | With | Target |
|---|---|---|---|
| Zirconia, cores of the nodes and the archiver; two runs | 2.88, 2.76 | 3.44, 3.31: 20% more, of which the archiver has 5 points | 15% more, **missed** |
| Its command p99 in the median second, ms | 20, 19 | 21, 21 | |
| In the worst second of a cut, ms | | 51-71, and 98-139 at the archiver's start | No change, **missed** |
| One region with 144,000 moves/s: cores of the nodes; of the archiver | 0.48 | 0.54; 0.20 | |
| Its command p99 in the median second, ms | 17 | 18 | |

These figures are noisy. Both Zirconia runs had a p99 of 40 to 250 ms in many of their last 50 seconds. A run without an archiver had such periods too, and took 2.6 to 3.4 cores.

After an outage of the archiver of 10 minutes under Zirconia's load, 12 nodes retained 820 MB of history per replica and had dropped nothing. The largest node grew from 360 to 510 MiB meanwhile.
The archiver then removed 62% of the backlog in 56 s, without a gap, when the run ended.

The first cut of those accounts took 28 s and stored 1.4 GiB. Without load, each later one took 2 to 6 s and added 1.3 MiB. The archiver used up to 1.5 GiB of memory.
A cut of Zirconia under load added 67 to 87 MiB, because most cells, keys and feeds had changed. A generated history entry takes 33 to 42 bytes in each of its two copies.

When the S3 server was paused for 45 s under Zirconia's load, the world completed its commands without a failover, and the history had no gap. In that run a cut took 7 to 11 s,
and 30 s during the catch-up. See the [journal](archive-format.md).

## Records of remote hosts

`cargo bench -p zinc-flux-ledger -- hosted` runs Zirconia's 60 Hz regions on one core, with 419 transfers and 2.3 KB of record per tick. These are the medians of seven windows of one run,
on a loaded host.

| Step | Per tick, µs |
|---|---|
| Storage validates the record and builds its frames' contents | 12.7 |
| Storage drains the link input, and the host merges it | 4.4 |
| One replica applies the record, for comparison | 7.9 |

## Sparse and drained fields

These workloads ran in 0.2.0 (`2121b6a`), up to two at once:

| Workload | Relative to | Run, s | CPU ratio | Target |
|---|---|---|---|---|
| `exchange_only_drained.toml` | `exchange_only.toml` | 30+10 | 1.03 | 1.1 |
| `large_regions_drained.toml` | `large_regions.toml` | 30+10 | 1.12 | 1.1, **missed** |
| `sparse_empty.toml` | `six_quantities.toml` | 20+10 | 0.96 | 1.15 |
| `sparse_thin.toml` | `six_quantities.toml` | 20+10 | 5.2 | 2, **missed** |

## Zirconia with real physics

The fast regions of `zirconia_rivers.toml` run diffusion, sunlight, wind and rivers in covered mode. Each workload ran twice, alternately, for 15+10 s on
12 cores of a loaded host and a RAM disk. All runs passed the checker. The latencies mostly reflect that host.

| Measure | `zirconia.toml` | `zirconia_rivers.toml` |
|---|---|---|
| Million transfers/s | 3.13-3.17 | 2.48-2.55 |
| Cores (`cpu_cores`) | 2.7-2.9 | 3.8-3.9 |
| Cores of the physics (`generator_cpu_cores`) | 0.04-0.05 | 0.5-0.7 |
| Disk, MB/s | 94-105 | 121-133 |
| Border p99, ms | 12-36 | 26-48 |
| Command p99, ms | 27-53 | 42-140 |
