# Runs of the previous release

These runs describe `256d7e3`, called the current build below, and earlier commits. [Performance](../docs/performance.md) has the current figures.

Unless stated, figures are the median (range) of three runs on a 32-vCPU AMD EPYC virtual machine with 125 GiB, one disk
and no AVX-512, which ran nothing else. Processes were unpinned, with default settings, three replicas, syncs, TLS between
nodes and audits. Every correctness field was zero. [Benchmarks](../docs/benchmarks.md) defines the fields.

- *Contended* marks a run in which other tenants kept the vCPUs waiting for physical CPUs. Medians include these runs.
- *Loaded* marks a host that also ran builds and tests, so its times are pessimistic.
- ¶ marks the current build on a similar, otherwise idle host with AVX-512. On `exchange_only.toml`, Zinc Flux and Valkey both take about a fifth more CPU there.
- *Short* means `--set run.duration_s=8 --set run.warmup_s=2 --set ticks.slow_hz=0.5`; the last shortens the drain.
- † marks a figure from version 0.1.0, and § one from `aba8907` or shortly before, which used 10-20% more CPU.

```sh
cargo build --release
target/release/zinc-flux-bench run workloads/zirconia.toml --set run.seed=$RANDOM --report report.json
```

## Zirconia and large regions

| Workload | Measure | Target | Measured |
|---|---|---|---|
| `zirconia.toml`: 200 processes, 40,000 players¶ | Million transfers/s | 3 | 3.17 in each run, with 20,000 commands/s |
| | Cores, all nodes | 8 | 7.80 (7.45-**8.04**) |
| | Border p99, ms | 16.7 | 9.3 (9.3-9.4) |
| | Command p99, ms | 33 | 28.0 (27.9-28.6) |
| | Ticks on time | 99.9% | At least 99.99% |
| | Largest node RSS, MiB | 128 | 74 (72-78) |
| | Most 60 Hz regions led by one node, in an earlier run | 6 | 3 |
| The same, short, with a `machine_loss` at region `[7, 6]`¶ | Unaffected border p99, ms | 33 | 9.2 (9.1-9.6) |
| | Pause of the machine's regions, ms | 500 | 368 (354-379) |
| | Command p99, ms | | 42 (33-51) |
| `large_regions.toml` with `ticks.slow_hz=0.5`¶ | Disk, MB/s | 120 | 95 (89-95) |
| | Border p99, ms | 16.7 | 9.7 (9.5-11.2) |

The CPU of `zirconia.toml` depends on the host, because much of it is wake-ups. For 10 s with `ticks.slow_hz=0.5`, it took 5.83 cores (5.78-5.97) on the
host without AVX-512. On a contended host, the whole file **missed two targets**, with 9.7 cores (9.1-11.1) and a command p99 of 39 ms (36-45).

## Against Valkey

Each Valkey 9.1.0 shard is a primary and two replicas with `appendfsync always`. It only stores and delivers records: it
has no escrow, audits or exactly-once application. Its cores include its clients. The 8 KB records hold 8 KB of state and
16 bytes per transfer; the small ones are about the size of Zinc Flux's.

```sh
target/release/zinc-flux-valkey-baseline workloads/exchange_only.toml --server /path/to/valkey-server OPTIONS
```

| Configuration | `OPTIONS` |
|---|---|
| Reference, 8 KB | `--producer-count 30` |
| Cheapest, 8 KB | `--shard-count 2 --merge-links` |
| Small records | `--shard-count 3 --merge-links --state-bytes 1500 --transfer-bytes 2` |

`exchange_only.toml` offers 3.17 million transfers/s. The first two rows ran alternately, four times each. The others are from another
host of the same type, where the reference took 3.34 cores; the last two ran for 8 s.

| System | Million transfers/s | Cores | Border p99, ms |
|---|---|---|---|
| Zinc Flux | 3.17 | 0.89 (0.81-0.93) | 8.1 (7.7-8.6) |
| Valkey, reference | 3.17 | 3.19 (2.87-4.66) | 17.3 (14.1-26.6) |
| Zinc Flux without its optimizations (`baseline`, commit `6cb479c`) | 2.57 (2.43-2.98) | 3.28 (2.96-3.30) | 23.9 (22.5-24.9) |
| Valkey, cheapest | 3.17 | 2.85 (2.72-2.95) | 37.7 (29.8-44.3) |
| Valkey, small records | 3.17 | 1.34 (1.33-1.63) | 11.3 (11.2-13.5) |

| Zinc Flux divided by | CPU per transfer | Border p99 |
|---|---|---|
| Target | 0.25 | 0.5 |
| Valkey, reference | **0.28, missed** | 0.47; **0.55 and 0.56** in Valkey's two fastest rounds |
| Valkey, cheapest (across hosts) | 0.31 | 0.21 |
| Valkey, small records (across hosts) | 0.67 | 0.72 |

Six further rounds¶, two of them contended, gave a **CPU ratio of 0.29 (0.28-0.31)**. The other four had 1.09 (0.99-1.14) against 3.83 (3.18-4.11) cores, and a
p99 of 9.1 (7.9-9.4) against 18.6 ms (17.2-19.2), a ratio of 0.46-0.49. The
[roofline](#roofline) shows where the CPU time goes.

### Capacity

The target is three times Valkey's highest sustained rate, which was estimated at 23 million transfers/s. A rate counts as
sustained if the median run delivers 99% of it. Loads set `hot_clusters.N.waypoints.0.radius` of `capacity.toml` for N = 0, 1
and 2, with `ticks.slow_hz=0.5`. Valkey ran for 6 s with `--shard-count 8 --merge-links`, and with `--producer-count 30` for
8 KB records. The rows with ¶ ran alternately, and so did the unmarked ones, of which one round was contended; ‡ marks a third host.

| System | Radii | Million transfers/s offered | Delivered | Cores | Border p99, ms |
|---|---|---|---|---|---|
| Zinc Flux | 10, 10, 8, as in the file¶ | 23.1 | 23.1 | 8.8 (8.5-8.8) | 15.0 (12.8-15.9) |
| | 10, short§ | 25.8 | 25.8 | 10.4 (9.3-12.0) | 21.9 (14.9-22.3) |
| | 13, short; the highest tested¶ | 39.5 | 39.4 (39.4-39.5) | 14.7 (13.5-15.4) | 45 (36-51) |
| Valkey, 8 KB | 4‡ | 5.8 | 5.8 | 5.0 (5.0-5.1) | 16.6 (16.2-16.8) |
| | 5‡ | 8.0 | 8.0 | 6.7 (6.0-7.2) | 30 (21-68) |
| | 6 | 10.8 | 10.8 (9.6-10.8) | 7.8 (7.5-12.9) | 36 (35-1,469) |
| | 7, 6, 6 | 11.8 | 11.8 (11.6-11.8) | 8.4 (8.2-9.4) | 71 (54-121) |
| | 7, 7, 6 | 12.8 | 12.8 (12.5-12.8) | 8.6 (7.5-10.2) | 182 (150-816) |
| | The same with 12 shards | 12.8 | 12.4 (12.3-12.7) | 8.9 (6.9-9.7) | 585 (156-2,077) |
| | 7, 7, 6¶ | 12.8 | 11.2 (11.0-11.3) | 7.5 (6.4-7.9) | 4,526 (3,908-4,764) |
| | 7‡ | 13.8 | 13.3 (11.6-13.7) | 9.8 (8.2-10.3) | 1,600 (435-3,547) |
| Valkey, small records | 7‡; the highest tested | 13.8 | 13.8 | 5.8 (5.7-6.2) | 52 (40-53) |

Zinc Flux sustains 39.4 million transfers/s. That is 3.1 times Valkey's best 12.8 million with 8 KB records; on the same host, Valkey did not
sustain 11.8 million. With p99 within 16.7 ms it carries 23.1 million, four times Valkey's 5.8.

### Drained border cells

The runs above last at most 30 s. In longer ones, the border cells of the busiest links run empty and then pass on their interior inflow, which
[forces a field checkpoint](../docs/architecture.md) in nearly every tick. **The CPU and disk targets do not hold in that state.** These are
single runs on a loaded host with AVX-512:

| Workload | State | CPU per transfer, relative | Network, MB/s | Disk, MB/s |
|---|---|---|---|---|
| `exchange_only.toml` | The first 15 s | 1 | 42 | |
| | Seconds 225 to 240; ore is drained | 1.4 | 62 | |
| | `field_checkpoint_interval_ms=0`, the worst case | 2.3 | 119 | |
| `large_regions.toml` for 10 s | As in the file | | 32 | 91 |
| | `initial_cell_range` of ore is `[0, 2000]` | | 111 | 215 |

A separate [`checkpoint_group`](../docs/world-files.md) for such a quantity spares the others. The [journal](drained-borders.md) has a remedy that was rejected.

## Roofline

One tick of `exchange_only.toml` has 417 transfers. These are its costs over three replicas.

| Cost | Calculated floor | Measured |
|---|---|---|
| CPU, µs | 68: 37 for cache misses, 31 for I/O | 117 (106-122) |
| Log, KB | 7.8 | About 9; twice that while new segments are zero-filled |
| Network, KB | 5.2 | 5.5 |
| Syncs | 0.024: one per node and frame | 0.042 (0.038-0.045) |
| Packets | 0.094 | 0.091 (0.090-0.092) |

The profile (loaded) is flat and bound by memory latency. Ticks take about 36%, a seventh of it in the benchmark's generator. The
kernel takes about 19%, Raft and frames 20%, and applying records 11%. A typical frame has 2-3 ms of ticks, 1 ms of replication, a sync of
0.5-1 ms, and 1 ms to commit and deliver its frames. On 200 nodes, system calls and wake-ups take a third to half of the CPU.

## Tuning keys

The journal has the runs: [baseline](baseline.md), [frames](frames.md),
[wake-ups](wake-ups.md), [commit path](commit-path.md), [I/O cost](io-cost.md) and
[frame cost](frame-cost.md).

| Key | Effect of the default |
|---|---|
| `field_checkpoint_interval_ms` | Half the CPU and a third of the disk bytes† |
| `lazy_follower_delay_ms` | 7-15% less CPU and a third fewer syncs† |
| `delta_frames` | Frames are 64% smaller; no CPU gain on three nodes† |
| `rate_matching` | A 60 Hz sender sends a 1 Hz receiver 3 frames/s instead of 60 (virtual time) |
| `frame_poll_interval_ms` | About 0.5 cores less on 200 nodes of one host; border p99 rises from 5 to 10 ms |
| `avoid_slow_nodes` | With two of 30 nodes stopped for 12% of the time, border p99 falls from 15.8 to 9.7 ms |
| `fold_commands` | On `zirconia.toml`, 43% less CPU and 64% fewer syncs; command p99 rises by 10 ms† |
| `busy_tick_count` | On `exchange_only.toml`, border p99 about 1 ms lower, at equal CPU |
| `sync_merge_delay_us` | On `exchange_only.toml`, 30% fewer syncs; the changes of CPU and p99 are within noise |

## Commands and the C ABI

| Run | Measure | Target | Measured |
|---|---|---|---|
| `crowded_region.toml` for 20 s: 6,000 players, 20,400 commands/s, HTTP without TLS | Command p99, ms | 50 | 26.8 (26.6-26.8), on 0.46 cores and at most 100 MB per node |
| | Carry into a 0.1 Hz region, p99, ms | 50 | 26.9 (26.6-26.9) |
| The same at 102,000 commands/s | Command p99, ms | | 54.3 (53.7-71.6), on 1.68 cores† |
| `cargo bench -p zinc-flux-ffi --bench tick` | C++ tick time divided by Rust's | 1.10 | Static 1.017, shared 1.013 (one run, with AVX-512) |

## Failures

| Run | Measure | Target | Measured |
|---|---|---|---|
| `three_failures.toml`, beside one other small run | Pause after a process kill, ms | 150 | 13 (9-16) |
| | Pause after a silent machine loss, ms | 500 | 369 (360-371) |
| | Catch-up after a 30 s partition, ms | 1,000 | 189 (158-192) |
| | Three replicas restored, s | 30 | 9.6 (9.6-10.6) |
| Its world with a 30 s and a 300 s partition; loaded, one run each | Peak RSS, MiB | Within 10% | 81 and 83† |
| | Traffic in the first second after the heal, MB | Within 10% | 8.1 and 7.5† |
| `exchange_only.toml`, short, on 12 nodes, one with 50 ms syncs | Border p99 from 2 s after the fault, ms | 16.7 | 4.8 (4.7-5.2)¶ |
| `cargo bench -p zinc-flux-ledger -- duplicates` | Million duplicate frames/s on one core | 10 | 22.3 (one run, with AVX-512) |
| `duplicate_frames.toml`; loaded, one run | Million duplicate frames/s in a cluster | 3 | 3.63† |

## Scale

The scaling curve is `equal_load.toml` on one host§. The target is a median within 20% at every size: CPU differs by 8%,
memory by 11% and connections by 8%. One of the three rounds had a 23% spread of connections, whose peak includes idle ones
from the start. Contention affects 1,000 nodes most, because they keep ten vCPUs busy. The busiest node leads the
directory, and its cost does grow with the cluster.

| Nodes | Median cores | Median RSS, MB | Median connections | Busiest: cores | RSS, MB | Connections |
|---|---|---|---|---|---|---|
| 50 | 0.0089 (0.0088-0.0093) | 49 | 13 (13-15) | 0.021 | 60 | 50 |
| 200 | 0.0090 (0.0088-0.0093) | 51 | 12 (11-13) | 0.046 | 64 | 201 |
| 1,000 | 0.0096 (0.0090-0.0102) | 55 (53-55) | 12 (12-16) | 0.164 | 121 | 999 (999-1,807) |

| Run | Measure | Target | Measured |
|---|---|---|---|
| `zirconia.toml` for 15 s with 1,000 processes, 100 x 60 regions and `ticks.slow_hz=0.5`¶ | Start, s | 60 | 10.6 (9.7-14.9) |
| | Ticks on time | 99% | 99.9% (99.5-99.98%) |
| | Longest audit, s | 2 | 0.67 (0.60-0.82) |
| | Border p99, ms | | 109 (103-120), limited by one disk at 16,500-17,500 syncs/s |

### Separate machines

These [runs](../docs/benchmarks.md) used virtual machines with a tunneled network, a round trip of 2-3 ms, and CPU models
that differ in speed by up to two times. Settings were the defaults, except possibly frame polling in the rows of earlier builds.
The [journal](separate-machines.md) lists every run.

| Run | Measure | Target | Measured |
|---|---|---|---|
| `zirconia.toml` on 200 1-core servers that also run the players; five runs in two networks of 257 machines§ | Million transfers/s | 3 | 3.16 in each run, on 8.7 cores |
| | Border p99, ms | 16.7 | 10.8 (10.2-11.4) |
| The same with real faults, one run | Pause after a power loss, ms | 1,000 | 370 |
| | Pause in a 30 s partition of 41 servers, ms | 1,000 | 526 |
| | Pause after a destroyed machine, ms | 1,000 | 927 |
| | Catch-up after the partition, s | 2 | 0.56 |
| The same in a network of 201 machines, at the earlier `1b73b02`, one run | Border p99, ms | 16.7 | **23.5, missed** |
| 30 nodes of it on 31 1-core machines, with four leaders stopped for 8-35 ms about every 100 ms; seven runs | Longest pause of a planned move, ms | 50 | 26 (21-47), of 143 in all; p50 9 |
| `thousand_nodes.toml` on 125 6-core machines, 400,000 players; `f875fbf` | Million transfers/s | 30 | 31.8 |
| | Border p99, ms | 16.7 | 16.0 (15.2-16.6) |
| | Pause after a machine loss, ms | 1,000 | 384-421 |
| The same at the earlier `65bf3c9`, one run | Audit, s | 2 | At most 0.47 |
| | Cores; command p99, ms | | 61.2; 68.9 |

The test machines set these limits:

- A few machines at a time can lose 9-14% of their only core to the hypervisor. Placement [moves fast regions off
  them](../docs/placement.md), 12-25 per run. The build without this, and with more frame polling, had a p99 of 12.5-13.4 ms
  in the same networks. In a noisier one it missed the target in 4 of 12 runs; the current build was not run there.
  The `latency_floor` probe, with no other load, has a p99 of 7.5 ms.
- The 200-machine runs used an earlier, [longer handover](handover.md), whose pauses reached 41-74 ms there and 30-71 ms on 31 machines.
- When the machine was destroyed, the whole network stalled for about 2 s, probably because it shrank to 256 machines.
  The machine's own regions had a new leader after 0.45 s.
- In a network of at most 256 machines, the tunnel also takes each machine's core for 19 ms every 2 s, even when idle.
- Catch-up includes the 0.2-0.6 s that a heal takes to reach every machine.

### Simulation and long runs

| Run | Measure | Target | Measured |
|---|---|---|---|
| `thousand_nodes.toml` in `simulate`, plus a rack power loss and a 30 s partition of 200 nodes; one run | Correctness | Passes | Passed, in 23 minutes on a loaded host. It needs about 37 GiB |
| `directory_outage.toml`: 60 s without the directory, beside one other small run | Ticks on time | Work continues | 100%, and every command was answered |
| | Failover of a killed leader meanwhile, ms | | 10 (10-11) |

`soak.toml` runs for 30 minutes with 62 faults. These three runs of `bfe7cdf` (thin LTO) ran at once, on four vCPUs each of a loaded
host. Seed 9301 used the shared disk, and the others tmpfs. Every correctness field was zero.

| Measure | Target | Measured |
|---|---|---|
| Longest pause of a planned handover, ms | 50 | 29 on the disk, of 500; 12 and 21 on tmpfs, of 912 |
| The same under 5% packet loss, jitter and reordering; eight runs of 65 s on tmpfs | 50 | 34 (26-40), of 1,050 in all; p50 15 |
| The same, eight runs on the shared disk | 50 | 27-35 in five runs; **101, 110 and 575** in the others. 17 of 1,037 missed, all while the disk stalled |
| Peak RSS and disk use of one node, MiB | | 272 (177-311) and 296 (244-334) |

The handovers are failbacks, balancing and rolling restarts, outside other faults. A pause takes five messages and two or three syncs in turn,
so a stall of the successor or of the disks lengthens it. For at least 77% of each missed pause, the disk also blocked the synced
writes of an unrelated process.

Memory and disk use grow fast for 10 minutes, the retention time of idempotency keys, and little after minute 20. These are
sums over the nodes in MiB, as medians of the 5 minutes before each time, without quarantined logs.

| Measure | Seed | 5 min | 10 | 15 | 20 | 25 | 30 |
|---|---|---|---|---|---|---|---|
| RSS | 9301 | 836 | 936 | 938 | 962 | 949 | 982 |
| | 9302 | 756 | 863 | 846 | 913 | 901 | 918 |
| | 9303 | 752 | 870 | 885 | 941 | 933 | 980 |
| Disk | 9301 | 447 | 755 | 913 | 999 | 996 | 1,005 |
| | 9302 | 450 | 766 | 899 | 998 | 981 | 988 |
| | 9303 | 446 | 741 | 891 | 984 | 972 | 992 |

From minute 20 to 30, RSS changes by 0.5%, 2.1% and 4.1%, and disk use by -1.0% to 0.8%. **Neither is exactly flat:**

- With huge pages, a node's RSS stays near the highest load since its start. The sum therefore rises when a fault moves replicas and falls at
  a restart; its medians per minute span 8-15% after minute 20. Allocated memory is about a quarter of RSS.
- Regions with few commands take 3 to 30 hours to fill their bounded feeds, which adds 1.6% of disk use per 10 minutes, up to a calculated
  1,750 MiB. In a run of one hour, this and spare log segments added 10% after minute 20.

The [journal](long-runs.md) has the measurements.

## Other inputs

`crates/zinc-flux-bench/wide-inputs/run` varies a workload of 36 regions, 3 nodes, 500 players and one kill. These are
single runs on a 32-vCPU host with AVX-512 and other tenants; the [journal](wide-inputs.md) covers the other variants.

| Variant | Transfers/s | Cores | Border p99, ms | Ticks on time | Pause after the kill, ms | Node RSS, MB |
|---|---|---|---|---|---|---|
| `base` | 80,303 | 0.21 | 3.1 | 100.0% | 11 | 56 |
| `quantities_1` | 13,409 | 0.29 | 3.6 | 100.0% | 21 | 44 |
| `quantities_256` | 3,421,146 | 1.49 | 20.0 | 99.9% | 122 | 431 |
| `quantities_256_sparse` | 27,347 | 0.55 | 12.2 | 100.0% | 121 | 335 |
| `quantities_256_dense` | 13,590,528 | 1.96 | 41.3 | 99.2% | 147 | 518 |
| `amount_1` | 34,691 | 0.31 | 3.6 | 100.0% | 14 | 54 |
| `amount_2_50` | 80,303 | 0.39 | 9.2 | 100.0% | 28 | 64 |
| `tiny_regions` | 3,987 | 0.33 | 3.7 | 100.0% | 11 | 41 |
| `many_regions` | 954,232 | 1.44 | 35.4 | 99.7% | 239 | 1,853 |
| `odd_rates` | 212,034 | 0.59 | 3.6 | 100.0% | 16 | 62 |
| `round_trip_5_ms` | 80,303 | 0.34 | 9.9 | 100.0% | 31 | 55 |

Sparse use of 256 quantities is expensive, because frames, checkpoints and audits cover every quantity. In
`many_regions`, with 600 MB of cells per node and an audit every 2 s, the audits set the p99.

### Large regions

The same script, on 16 shared vCPUs. Figures are medians of three runs, with ranges.

| Variant | Cell values per region | Pause after the kill, ms | Node RSS, MB |
|---|---|---|---|
| `huge_regions` | 3,145,728 | 271 (244-274) | 1,254 (1,119-1,278) |
| `largest_regions` | 16,777,216 | 606 (514-783) | 3,423 (3,406-3,725) |

A region at the size limit holds its node's lock for about 65 ms when the node takes it over, and for 0.1-0.3 s per
snapshot. A node encodes the snapshots of an export in turn. A backup of 100 regions of 1,000,000 values on three nodes
(8 shared vCPUs, six runs) took 1.6-3.3 s, delayed commands by at most 1.05 s and caused no election.

## Operations

`crates/zinc-flux-bench/wide-inputs/time-operations DIRECTORY PLANET` with five nodes, in seconds (loaded, one run each)†.

| Planet | Create | Audit | Export | Backup | Restart | Restore |
|---|---|---|---|---|---|---|
| `default` | 1.51 | 0.05 | 0.11 | 0.10 | 0.48 | 0.66 |
| `zirconia` (65 MB export, 20 MB backup) | 2.06 | 0.19 | 0.40 | 0.42 | 1.23 | 1.19 |

The same commands on three nodes without physics, on 16 shared vCPUs:

| World | Create | Audit | Export | Backup | Restart | Restore |
|---|---|---|---|---|---|---|
| Nine regions at the size limit, median of three runs | 8.5 | 0.06 | 10.5 | 4.6 | 4.2 | 9.4 |
| An import of 1,000,000 accounts in one region, one run | 8.5 | 0.08 | 2.6 | 1.3 | 1.6 | 6.3 |

One thread of the Python client executes 140-230 commands/s on the default planet with `execute_command`, and
16,000-20,000 with `execute_commands` in batches of 1,000.
