# Wide inputs

The runtime had been tuned on six quantities and 4,096-cell regions. `crates/zinc-flux-bench/wide-inputs/run` varies one
workload (36 regions, 3 nodes, 500 players, one SIGKILL) to find what fails elsewhere. Unless a figure says idle, it comes
from a shared 32-vCPU host with a load average of 30 to 240, so times are pessimistic and noisy.

## Results after the changes below

One run each, at load average 160 to 240. Every correctness field was 0. The pause of `one_node` includes its 1 s downtime.

| Variant | Transfers/s | Cores | On-time ticks | Border p50, ms | Audit p50, ms | Fault pause, ms | Node RSS, MB |
|---|---|---|---|---|---|---|---|
| `base` | 80,304 | 0.26 | 100.0% | 3.7 | 23 | 44 | 38 |
| `quantities_1` | 13,410 | 0.21 | 100.0% | 2.6 | 21 | 44 | 28 |
| `quantities_64` | 855,925 | 0.50 | 100.0% | 11.0 | 44 | 74 | 124 |
| `quantities_256` | 3,035,723 | 1.28 | 88.6% | 17.6 | 88 | 406 | 395 |
| `quantities_256_sparse` | 27,169 | 0.58 | 99.4% | 6.6 | 57 | 290 | 374 |
| `quantities_256_dense` | 11,476,992 | 1.66 | 83.8% | 34.9 | 130 | 307 | 464 |
| `sparse` | 611 | 0.25 | 100.0% | 3.7 | 24 | 34 | 32 |
| `dense` | 320,976 | 0.25 | 100.0% | 2.8 | 23 | 37 | 44 |
| `amount_1` | 34,593 | 0.30 | 100.0% | 7.5 | 51 | 63 | 34 |
| `amount_2_50` | 80,304 | 0.27 | 100.0% | 4.2 | 28 | 101 | 45 |
| `tiny_regions` | 3,987 | 0.24 | 100.0% | 3.5 | 24 | 60 | 27 |
| `huge_regions` | 234,882 | 1.05 | 98.5% | 48.2 | 186 | 529 | 1,366 |
| `huge_regions_disk_wipe` | 234,919 | 1.07 | 98.5% | 46.0 | 180 | 682 | 1,364 |
| `largest_regions` | 1,841 | 1.74 | 97.4% | 325.1 | 381 | 4,416 | 3,958 |
| `odd_rates` | 211,709 | 0.52 | 99.8% | 6.3 | 29 | 82 | 45 |
| `rate_1000` | 1,135,434 | 1.28 | 89.8% | 5.5 | 27 | 52 | 46 |
| `moving_cluster` | 105,941 | 0.60 | 100.0% | 3.3 | 20 | 36 | 37 |
| `round_trip_5_ms` | 80,304 | 0.36 | 100.0% | 8.7 | 39 | 50 | 36 |
| `one_node` | 79,801 | 0.12 | 99.4% | 3.0 | 21 | 1,094 | 38 |

A run with 1,024 quantities and 1% active lanes also passed, with 64% of its ticks on time.

`time-operations` on the built-in planets with five nodes, in seconds:

| Planet | Load average | Create | Audit | Export | Backup | Stop | Restart | Restore |
|---|---|---|---|---|---|---|---|---|
| `default` | 97 | 1.51 | 0.05 | 0.11 | 0.10 | 0.10 | 0.48 | 0.66 |
| `zirconia` (65 MB export, 20 MB backup) | 29 | 2.06 | 0.19 | 0.40 | 0.42 | 0.18 | 1.23 | 1.19 |
| `zirconia`, worse of two runs | 108 | 3.90 | 0.23 | 1.69 | 1.51 | 0.34 | 2.78 | 1.96 |

## Huge regions caused repeated elections

This was the worst gap, and was not among the expected ones. With 3 million cell values per region, one kill caused 15 to
70 leader changes where 5 suffice, and pauses of 3.0, 6.8 and 6.8 s. The logs showed live nodes marking each other
unreachable. A new leader copies its region twice under the node's lock, and one call did so for every region of the failed
node. That outlasted the 350 ms peer timeout, so the other survivor took over and stalled in turn.

| Change | Variant | Pause before | Pause after |
|---|---|---|---|
| One call starts leaderships for about 2^20 cell values; the rest follow 1 ms later | `huge_regions` | 3.0 to 6.8 s | 0.38, 0.44, 0.59 s |
| Peer and sync timeouts grow by 200 ms per 2^20 values by which the largest region exceeds 2^20 | `largest_regions` | 4.7 and 5.6 s, 91 and 62 leader changes | 2.2, 3.6, 3.9 s, 3 leader changes |

Pacing alone did not help at the limit of 2^24 values, where a single region outlasts the timeout. Neither run passed; in
the one that was examined, the final export timed out. The longer timeout delays the detection of a power loss by up to
3 s, but only on nodes with such a region. It is computed when a replica loads or takes a snapshot, and counts accounts too.

## The remaining pause was mostly not the takeover

The 4.4 s of `largest_regions` had been attributed to the new leader's copy. A log of every lock hold above 40 ms showed
that leader changes took about 1 s. The longest pause came later, when the killed node's catch-up met the final export.
In the profile, page faults dominated every copy.

| Finding | Change | Effect |
|---|---|---|
| A takeover copied 256 MB on one core, for about 200 ms | Copy-on-write logged columns, and live columns copied in 8 MB steps | Not kept: the first settlement copied all columns under the lock, for 92-117 ms, and the total was unchanged |
| | One thread per column, up to eight | 55-78 ms per region. It gains nothing on one core |
| A forwarded snapshot was one 58 MB packet, which each retransmitted request encoded again | HTTP streams it in 512 KiB parts | Repeated lock holds of about 1 s disappeared |
| Followers encoded cut snapshots that they released at once | Followers of large regions skip them | A node encodes the 3-5 regions that it leads, not 9 |
| A restart took over 5 s, so leaders dropped their entries and sent nine snapshots | Retention lasts four peer timeouts | The node caught up from the log |
| A read of one cell, and each map sample, copied whole columns | Reads add the unsettled border flow to the requested range | One cell: 75-117 ms, then 3-4 ms. A map of three regions: 231-376 ms, then 2 ms |
| An export allocated a string per cell, for 16 regions at once | No strings, and three such regions at once | The command's RSS: 4.2-5.4 GB, then 1.3-1.4 GB |

All changes together, in three alternating runs on 16 shared vCPUs:

| Figure | Before | After |
|---|---|---|
| `largest_regions`, pause in ms | 3,145, 2,427, 4,056 | 606, 514, 783; an instrumented run had 2,325 |
| `largest_regions`, p99 of leader changes in ms | 1,068, 941, 1,044 | 606, 514, 845 |
| `largest_regions`, RSS in MB | 4,265, 3,914, 3,730 | 3,725, 3,423, 3,406 |
| `huge_regions`, pause in ms | 1,161, 296, 345 | 274, 244, 271 |
| Backup of nine regions at the limit, s | 8.0, 7.2, 7.6 | 3.1, 4.6, 5.4 |
| Restart of that world, s | 7.2, 7.8, 7.5 | 3.8, 4.2, 4.9 |

Most of the RSS is inherent: nine replicas and five leaders hold 19 copies of 134 MB. Snapshots are still encoded under
the lock. Moving that out needs copy-on-write at a finer grain than a column, and a field checkpoint writes every page.

## Exports lost their cut

There were three causes.

| Cause | Change | Cost |
|---|---|---|
| A replica kept one snapshot, so a second export evicted the first | It keeps four, each with its own 10-minute expiry | Up to four snapshots of memory per led region |
| Four ordinary audits evicted the cut with its snapshot | Audits evict only cuts without a snapshot | None |
| A new replica has no cuts. A lone backup failed seconds after the creation of a world, most likely from a balancing move | Balancing pauses for 30 s after such a cut | Balancing is late by up to 30 s |

The command's retry with a new cut still covers repairs and moves that were already under way.

## Backups caused elections

A node encoded the snapshots of all regions that it leads in one step, because their markers commit together. The timeout
extension covers only the largest region, and none below 2^20 values. The test world had 100 regions of 1,000,000 values
on three nodes, eight command clients and 8 shared vCPUs. Each variant ran six backups, in two alternating runs.

| Variant | Elections per backup | Backup, s | Slowest command, s |
|---|---|---|---|
| All markers at once | 1, 28, 30, 134, 176, 360 | 2.7-9.8 | 0.56-2.81 |
| Markers admitted at 5 ns per value and node | 0 in all six | 1.6-3.3 | 0.51-1.05 |

A leader whose marker waits keeps ticking, but takes no frames or commands, because it must log the marker before it uses
a frame that carried it. The simulator's regions are too small to wait, so it was run once with 400 us per value: all of
3,000 seeds passed.

| Option that was not built | Reason |
|---|---|
| Postpone the application of the marker | The next command or read of the region forces it, so the steps grow with the load |
| Extend the peer timeout during a cut | A peer can time out before it learns of the cut |
| Copy-on-write columns, encoded on download | It adds a reference count to every write of a column, and retains 8 bytes per value |

## A full key table blocked the node

The B-tree of 262,144 command results became sorted chunks of up to 128 rows, stored in their snapshot encoding and shared
between clones. `cargo bench -p zinc-flux-ledger -- commands`, three alternating runs on an idle 32-vCPU host:

| Operation | B-tree | Chunks |
|---|---|---|
| `encode_snapshot` (9.7 MB) | 6.3, 10.3, 8.0 ms | 2.9, 2.7, 2.5 ms |
| `decode_snapshot` | 7.8, 10.2, 9.5 ms | 5.3, 4.7, 4.9 ms |
| `RegionLeader::new` | 9.1, 9.7, 10.2 ms | 1.4, 1.3, 1.2 ms |
| 100 commands on a leader and three replicas | 263, 297, 266 us | 306, 263, 308 us |

On the loaded host the snapshot fell from 22-29 ms to 8-10 ms. Commands may have become slower by up to 0.4 us each; the
ranges overlap.

## 256 sparsely active quantities: not solved

A tick with 75 transfers costs 375 us over all replicas on the idle host, and 490 to 790 us on the loaded one
(`cargo bench -p zinc-flux-ledger -- 256_sparse`). The profile is flat. The tick also holds 1,536 `send` calls, interior
fluxes in 256 columns, 1/60 of an 8 MB field checkpoint, and acknowledgements of 256 totals per link.

| Attempt | Result on the idle host | Kept |
|---|---|---|
| Return early from an all-zero `send`, with 32 or more quantities | Send phase 82 us, then 66 to 72 us | Yes |
| Prefetch each written lane before a record is applied or credited | Sparse apply phase 117-120 us, then 99-115 us; dense 690-737 us, then 812-828 us | No |

The prefetches looked like an 18% gain on the loaded host. On the idle one the sparse total stayed within noise: 369-380 us
before both attempts, 344-400 us after. A real gain needs lists of changed quantities in acknowledgements and of changed
blocks in checkpoints.

## Many regions: a takeover starved the I/O threads

`exchange_only.toml` with 32 quantities has 600 MB of cells per node. It had 500-970 leader changes without any fault, and
reported stalled disks even on tmpfs. My first guess, a throttled shared disk, was thus wrong. A trace showed takeovers in
consecutive steps of 60-130 ms. The thread that ran them reacquired the unfair node lock before an I/O thread woke, so packets
and finished syncs waited for over a second, and each false failure caused more takeovers.

I/O threads now queue at a second lock, and a host thread does not run the node while one of them waits. Overdue backlogs are
bounded per step, and the benchmark's host chooses its threads by work. These three were measured together, on a loaded host:

| | Leader changes | Million transfers/s | Ticks on time | Border p99, ms |
|---|---|---|---|---|
| Before | 687 | 9.7 | 58% | 357 |
| After, two runs | 10, 13 | 13.7, 13.2 | 81%, 78% | 50, 51 |

That load still saturates the node lock. In the lighter `many_regions` variant, an audit raises border p99 to 25-60 ms for a
second. Deferring every leader's cut to idle periods made that worse (p99 of 45 and 68 ms against 26), and was dropped.
