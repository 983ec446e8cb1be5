# The cost of frames, reports and the generator

## Problem

`exchange_only.toml` had to take 13% less CPU. Frames, the node's dispatch and reports, the checkout of a tick and the benchmark's host took
17% of the samples together, and no function among them more than 1.4%. A frame cost about 1.3 µs from its commit to its receipt, mostly
in first accesses to link sessions, replicas and routes.

## Method

Two builds that run at the same time differ by 2% through thread placement alone, which hides every gain below. A temporary switch therefore
selected one of five variants for each 50 ms of a single run, and the samples of one profile of 60-70 s were split by their timestamps. A part of the
profile then repeats within 0.05-0.2% of the total. A removed stall often reappears in the next function, so each figure is the change in a whole
path: all frame handling and dispatch, or the checkout and the staging of a tick. The host was loaded and has AVX-512 (AMD family 26).

## Changes

| Change | Kind | Its own gain, in % of total CPU |
|---|---|---|
| The receiving ends of a burst of frames are prefetched together | Product | 0.4-0.6; 0.15 of it for remote frames |
| A region's status computes the escrow fraction without allocating, after prefetching, and describes only degraded links | Product | 0.3-0.5 |
| A checkout no longer prefetches the Raft replica's contents, which waited for two misses | Product | 0.1-0.25 |
| It first hints only that replica's own fields. This came after the runs below | Product | 0.15, within noise |
| A tick uses three cache lines of a link session instead of nine, and copies link conditions only if there are any | Product | 0.1-0.2 |
| A region keeps its timer if the next commit will postpone it anyway | Product | 0.2, measured with other switches |
| A frame is encoded in the buffer of local messages | Product | 0.1, within noise; simultaneous profiles |
| Flux pools hold 16-bit cells and 32-bit amounts where they fit | Harness | 0.35-0.45 |
| The applied counters are digested before the fluxes evict them, with 32-bit products | Harness | 0.3 |

Together, in simultaneous runs against `458fd4e`, the changed paths fell from 16.9% to 14.8% of the old total. The totals fell by 3.1%:

| Cores before | After | p99 before, ms | After |
|---|---|---|---|
| 1.14, 1.29, 1.12, 1.26 | 1.12, 1.22, 1.09, 1.24 | 8.9, 10.7, 11.2, 233 | 9.9, 9.6, 12.0, 212 |

Other load set these tail latencies. The generator draws the same values as before, and `simulate` wrote an identical report for 3 s of the workload.

## Failed or rejected

| Attempt | Result |
|---|---|
| No checksum of the decoded amounts on frames between regions of one node | 0.7% as an upper bound. Rejected: the sender's checksum would still reveal a rollback, but a codec defect or a flipped bit would be left to the audit |
| Loading the sessions of a burst instead of hinting them | 0.15%. Not kept: it needs `unsafe` |
| Prefetching the committed regions in groups of 16, instead of only the first 64 | 0.1%, within noise |
| Prefetching every dirty replica before it advances; the routes of its neighbors | Equal. The stalls move to the prefetch |
| Prefetching three fields of the leader instead of all | Equal |
| Prefetching the next region's replica, leadership and sessions in stages, during a checkout and a staging | 0.1% for 30 lines |
| Adding those and the Raft replica to the lines that the previous tick prefetches | The checkout 0.45% cheaper, and the tick as much dearer |
| Prefetching each Raft replica in a report | Equal |
| Encoding the applied totals from an array instead of a `SmallVec` | Equal |
| 32-bit border pools, widened before each send | 0.1-0.2% more |
| Prefetching each border window six sends ahead | Equal |
| Acknowledged totals in only every sixteenth frame | Not built. It would save about 1%, but lower the throughput of a link with a tight bound |

I had expected the most from smaller sessions. Their size hardly matters: the time goes to chains of dependent misses through the maps of replicas
and routes, and prefetching recovers only about half of it.
