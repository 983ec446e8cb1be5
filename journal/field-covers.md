# Covers, pools and faster checkpoints

**Problem.** With rivers or wind, a border cell sends units that reached it after the checkpoint, so every second tick logged whole
fields: 5.0 times the CPU of plain arrays and 20 MB/s per node in `zinc-flux-rivers`, and 6.9 times and 41 MB/s with sunlight.

## Design

| Option | Result |
|---|---|
| Donors anywhere (a prototype) | It took 22% of an unrelated closed basin, which is K16 again. Rejected |
| Deterministic replay (a prototype) | It needs covers as its fallback, so it saves no logging. Rejected |
| Donors limited by their gross credits (a prototype) | Replicas would need the `applied` counters of the checkpoint. A cell that had passed its credits on could also give a later deposit away |
| **Donors limited by their surplus**: logged value minus checkpoint value minus deposits | Replicas store only the deposits, and verify each move from what they already hold. Chosen |
| Raise every outlet in each cover (a prototype) | A replica cannot verify which cells qualify. Only overdrawn cells are raised now |
| A covered quantity checkpoints with its group | One failed cover of one material would log all dense fields. It checkpoints alone, and shares only the interval |

The pool is explicit state of a replica, so that a new leader can tell it from the unplaced units of format 2.

The mode is bit 16 above `checkpoint_group` in postcard's varint, because released logs, snapshots and backups embed the definition without a version.
A change carries the directory's log index. Comparing modes instead would let a node with an outdated view revert one.

Frequent checkpoints are a hint and no problem: a default world has them, and scripts wait for an empty list of problems.

## Each change's gain

The machine ran other loads, and equal runs differed by up to 30%. Times are from `perf`, in µs per frame and node, and are indicative only. Bytes are exact.

| Change | Before | After |
|---|---|---|
| Covers, bytes per tick | 93,990 | 7,277 |
| Covers and the pool with sunlight, bytes per tick | 186,247 | 8,160 |
| Interleaved streams with blocks of 32 values, bytes per tick in exact mode | 93,990 | 78,364 |
| The same for a draining lake, whose few changes are scattered. The cause was not found | 4,182 | **7,550** |
| The same with one fused pass: encoding, in exact mode | 610 | 220 |
| The same: decoding and adding on three replicas | 1,000 | 430 |
| A covered field with a long move list takes a baseline | 100 | Under 10 |
| Replicas keep a busy sparse column dense: hashing, and its replacement | 229 | 138 |
| The undo log is not zeroed, and its loop uses AVX-512, as a share of the physics | 16% | 12% |
| The example's stencil became a free function with separate slices: plain arrays, cores per node | 0.080 | 0.056 |

The last change was made to share the stencil with the scenes. It speeds up both back ends, and therefore **raises** every ratio.
With the slower stencil, the ratios would be about 3.4 in exact mode and 2.1 in covered mode. That is calculated, not measured.

What failed:

- Computing all block widths of a chunk in one loop compiled to gathers, which took 45% of the encoder.
- A prefix sum by shifts within rows of eight was compiled to scalar code, and gained nothing.

Not built: replicas that store checkpoints and apply them late. Checkpoints are differences, so none supersedes another, and encoding each against an older
base adds bits to every value. Summing several before the prefix sum and the pass over the column would save at most about 300 µs, or 0.3 times, and delay their verification.
Reusing the tick's deltas saves nothing, because half of the ticks need no checkpoint.

## Where the time goes

One profile of each mode at 256 x 256, in µs per frame and node. Plain arrays took about 950. The exact run executed 91% of its ticks, and the division into stages is approximate.

| Stage | Covered | Exact | Limit |
|---|---|---|---|
| Physics, and writes with their undo | 890 | 780 | About 950, as for plain arrays |
| Checkpoints and covers, on the leader | 110 | 350 | 10; 70 for 2.3 MB at 32 GB/s |
| Applying them, on three replicas | 110 | 620 | 10; 140 for 4.6 MB |
| Other user code: lanes, halos, Raft, TLS | 600 | 760 | |
| Copies and the allocator | 140 | 330 | |
| Operating system: wake-ups, sockets, syncs | 680 | 780 | |
| Total | 2,530 | 3,610 | |

In covered mode, fields cost 0.23 times plain arrays. Without them the ratio would still be 2.4, so 2.0 needs a cheaper commit path. In exact mode,
reaching the limits above would give about 3.1.
