# The commit path of a busy node

## Problem

With every `Tuning` optimization on, `exchange_only.toml` took 1.6-1.9 cores at a border p99 of 15-17 ms.
The targets are a quarter of Valkey's CPU and half its p99, about 0.8 cores and 7.5 ms. The next three sections lead to
version 0.1.0, which reached neither. The [second round](#second-round) reached the latency target, and the [third](#third-round) the capacity target.
The [fourth](#fourth-round) lowered the CPU by a further 16%, the [fifth](#fifth-round) hardly at all, and the [sixth](#sixth-round) by about a tenth.

Timed figures come from otherwise idle 32-vCPU hosts without AVX-512: three alternating runs of 4 or 6 s,
with `ticks.slow_hz=1` to shorten the drain. Each comparison had its own host, so rows do not chain.
Profile shares and the frame trace come from a loaded host.

## Roofline

The workload makes about 7,700 ticks/s of 417 transfers, on three nodes with 60 frames/s each.

| Per tick, over three replicas | Floor, calculated | Measured |
|---|---|---|
| CPU time | 68 µs: 37 for 4,600 cache lines (see `encodings.md`), 31 for an I/O skeleton without Raft, TLS or ledger | 146-161 µs |
| Log bytes | 7.8 KB: one 2.6 KB record, three times | 8.7 KB; twice that while new segments are zero-filled |
| Network bytes | 5.2 KB: the record, twice | 5.6 KB |
| Syncs | 0.047: two per node and frame | 0.064-0.074 |
| Packets, each at least one write and one read call | 0.094: an append, its reply and two of link frames per node and frame | 0.13-0.16 |
| Wake-ups | 0.19: eight per node and frame | Not counted; context switches are about 10% of samples |

The hosts have no cycle counters. The floor is about 0.5 cores, and it is set by memory: a dependent load
costs 160-270 ns, and a node's state does not stay in the cache between frames.

The profile is flat. No function exceeds 7%.

| Share | Work |
|---|---|
| 35% | The host thread: credits 9, interior fluxes 6, sends 5, sealing 4, the flush 4, the rest mostly the generator |
| 14% | Applying records: followers 8, the leader 6 |
| 11% | Raft |
| 10% | Encoding and handling frames |
| 10% | Sockets and TLS |
| 9% | Disk writes |

Latency is serial work on the busiest node. Its host thread ticks for 4-5 ms, the sync takes at least 1.4,
and applying the records and sending their frames takes 2-3. Halving the p99 needs several tick threads,
with credits and frames moved out of the node's lock. That was not built.

## Changes

| Change | Cores before | Cores after | p99 ms before | p99 ms after |
|---|---|---|---|---|
| Hold a batch's ticks until it ends | 1.59, 1.73, 1.89 | 1.56, 1.67, 1.75 | 15.1-16.5 | 14.9-17.1 |
| The same, with mimalloc on both sides | 1.65, 1.73, 2.32 | 1.50, 1.55, 1.55 | 16.3-18.8 | 15.1-15.9 |
| mimalloc instead of glibc | 1.56, 1.67, 1.75 | 1.50, 1.55, 1.55 | 14.9-17.1 | 15.1-15.9 |
| Followers apply records in bulk, while idle | 1.36, 1.44, 1.72 | 1.28, 1.35, 1.39 | 17.5-19.0 | 12.8-13.5 |
| Lazy flushes and reports run between frames | 1.32, 1.33, 1.39 | 1.12, 1.16, 1.24 | 13.4-13.7 | 11.2-12.0 |

Before the first change, any packet that arrived during a frame replicated the ticks finished so far, and
nodes with aligned frames triggered each other. Syncs fell from 1,200-2,300/s to 690-760/s.

The first three rows understate latency by about 2 ms. Events carried the time at which a burst of input
began, so a frame between two regions of one node arrived in no time. The driver now dates them at its end.

## What did not work

| Attempt | Cores | p99 ms | Without it |
|---|---|---|---|
| Transparent huge pages, at 40 MB more per node | 1.52-1.55 | 14.4-15.7 | 1.50-1.55; 15.1-15.9 |
| Batches of 1 ms instead of 3 ms; the p50 fell by 1.5 ms | 1.43-1.62 | 12.6-14.2 | 1.28-1.39; 12.8-13.5 |
| Zero-filling at a quarter of its speed | 1.04-1.31 | 10.3-11.9 | 1.12-1.24; 11.2-12.0 |
| Fat LTO with one codegen unit, at four times the build time | 1.13-1.35 | 11.0-12.2 | 1.12-1.24; 11.2-12.0 |
| `capacity.toml` on 36 nodes instead of 24 (another host and commit) | 13.1-14.5 | 19.8-26.9 | 12.4-14.2; 21.1-29.7 |

## Second round

Version 0.1.0 took 1.63-1.65 cores at a p99 of 14-15 ms on a host where `9bca5ab` took 1.20-1.28 at 7.9-9.0. The final code takes
0.94-1.05 at 6.9-7.8 on another. One binary varied 2.4 times with the state of the host, so each gain below comes from two builds
that ran at the same time on one loaded host, with a noise of about 4%. Rows do not multiply exactly.

| Change | Its own gain |
|---|---|
| Amounts stay encoded from the sender's record to the receiver's, and credits run outside the node lock | 10% CPU |
| A leader defers its plain records and copies its committed state; batches of 5 ms | 6.5% |
| Transparent huge pages, at 15 MB more per node. The first round had found no gain from them | 10% |
| Prefetching the replicas and link sessions of a burst together | 7.5% |
| Loading dense columns and counters sequentially instead of with hints | 6% |
| Background work in the second half of the frame | p99 1 ms lower, equal CPU |
| Several tick threads in the benchmark's host | p99 from 7.9-8.2 to 6.7 ms, at 7% more CPU |
| One header decode per block, and an AVX2 kernel | 430,000 to 347,000 instructions per tick; no measurable CPU gain |
| Idle work bounded by time instead of bytes, and compaction paced per frame | p99 9.2-11.5 to 8.4-10.1 ms |
| A host thread leaves its processing to a waiting I/O thread, with tick threads chosen by measured work | 2%, within noise; 15% on `capacity.toml` (one run each) |

### One sync per frame

A trace showed two serial syncs per node and frame, for its own ticks and for its leader's records, although both arrive within
a millisecond. The earlier write now waits up to 2 ms for the later, but only if that is certain (a batch of ticks is open) or
predicted by the previous frame. The node that finishes last sets the p99, and does not wait unless it is over 6 ms late.
Three alternating runs on an idle host:

| Variant | Cores | p50, ms | p99, ms | Syncs/s |
|---|---|---|---|---|
| Before both changes (`0aa3de1`) | 1.09, 1.09, 1.12 | 5.1, 5.1, 5.2 | 8.6, 8.5, 9.4 | 486-491 |
| Paced idle work, `sync_merge_delay_us = 0` | 1.09, 1.16, 1.11 | 5.2, 5.6, 5.3 | 7.8, 8.7, 8.5 | 411-416 |
| Merged syncs (chosen) | 1.14, 0.96, 1.03 | 5.9, 5.1, 5.4 | 8.4, 7.4, 7.8 | 262-306 |
| The same with fat LTO and one codegen unit | 1.10, 1.01, 1.08 | 5.6, 5.1, 5.5 | 8.9, 7.6, 8.3 | 310-314 |
| That with 24 ticks per thread instead of 16 | 1.04, 1.18, 1.05 | 5.7, 6.5, 6.1 | 8.8, 10.8, 9.7 | 300-329 |

I expected 5% less CPU, from 190 µs per sync in the profile. Side by side the gain was 0.4-1.2%: most of that time is per byte,
and the timer costs a wake-up. It stays for the syncs that it saves. The first version of paced compaction gave each frame's
snapshots a sync of their own, which raised syncs to 555/s; they now join the next commit.

The simulator varies the delay with `lazy_follower_delay_ms`. A random draw of its own shifted every later draw, and the fixed
sample of 200 seeds then missed `TickOutcomeUnknown`. I removed that draw and changed neither the sample nor its assertion.

### Failed or rejected

| Attempt | Result |
|---|---|
| Spinning for the node lock before sleeping | CPU ratio 1.002. A first test was void, because 8 CPUs gave each node one tick thread |
| Backlogs of 320 KiB instead of 96 KiB | 0.999, at 20 MB more |
| Loading six columns interleaved; prefetch hints for them | 19 µs instead of 9-11; hints are dropped, so the fluxes then take 17 µs instead of 4 |
| Pinning; prefetching the next region; loading columns before a checkpoint; a longer purge delay; a lazy delay of 250 ms | No gain |
| Flushing staged ticks only on every second heartbeat | Broke the 100 ms bound of a batch; reverted |
| Followers that never apply, merged records for the lazy follower, deferred credits | Not built. Even a free lazy follower was estimated to give a ratio of 0.245 from 0.30 |
| Entries that share their packet's buffer | Not built: at most 2%, and one idle entry would retain a whole packet |

The CPU target needs a further 24%. In side-by-side runs, removing all interior flow saved 25%. A one-node world still took about
60% of the CPU, and so did regions of 256 cells with a quarter of the transfers. The remainder is a fixed cost per tick, mostly
cache misses on many small structures. One contiguous allocation per region has not been tried.

## Third round

The CPU target is still missed. Two methods resolved smaller gains than before. Builds that run at the same time, with the same
seed on the same CPUs, usually agree within 1-3%. For the tick alone, one process draws a variant at random for each tick and compares
the trimmed means, within 0.5%.

| Change | Its own gain |
|---|---|
| Live columns are prefetched in steps, between credits, sends and fluxes, instead of being loaded first | 7-10% of a tick; 4% CPU |
| That, and a thread's ticks share their record, send and output buffers | 8.5% together |
| A send debits, encodes and checksums in one pass, and is reverted if it exceeded a limit. The leader overwrites its logged column instead of decoding its own checkpoint | 1.4% |
| A busy link logs one acknowledgement per 16 sends | 0.3%, within noise; 3% fewer network bytes. A third fewer disk bytes with sparse use of 256 quantities (all changes, one run) |
| A staged tick or a frame advances its replica only if it left work | 2.5% |

Together they gave 11.5% side by side. Alternating runs on idle hosts are noisier, and the second set is within the old range:

| Runs | Cores before (`8ce98e4`) | After | p99 before, ms | After |
|---|---|---|---|---|
| Three, with `ticks.slow_hz=0.5` | 1.10, 1.01, 1.07 | 0.89, 1.01, 0.90 | 7.4, 7.4, 7.4 | 7.0, 7.0, 6.3 |
| Six, with defaults and paired seeds | 1.18, 1.16, 1.04, 0.94, 1.14, 1.16 | 1.07, 1.08, 0.96, 0.92, 1.20, 1.13 | 7.3-8.9 | 6.7-8.0 |

Two of these changes were wrong at first:

- **The stepwise prefetch was tuned to the benchmark.** Its generator never reads a cell, but real physics reads first. With a
  stencil or 490 scattered reads per column added, ticks became 18% and 12% slower. A tick that calls `get_cells` now makes the next
  one load its columns at once, which restores the old time. Only hosts that keep their own copy of the field gain from the steps.
- **Unlogged acknowledgements let the logged escrow wrap,** for bounds above about 2^60, and a send then exceeded the bound. The
  independent review found it; see [the promise check](promise-check.md).

| Attempt | Result |
|---|---|
| Level 2 hints for the steps; plain loads | 2% of a tick at best; 17-47% slower. The second round had concluded that all hints are dropped, but level 1 hints in groups of 24 are not |
| Non-temporal hints, to keep the columns out of the level 3 cache | Equal CPU, and slower ticks |
| Hints instead of loads for the lane counters; no hints for border cells | 0-3% slower; 12% slower |
| Packets of at most 192 KiB, encrypted 128 KiB at a time | 3% more CPU |
| Spinning for the node lock | 0.7% less. Tick threads sleep on it only 200 times per second |
| Not advancing a Raft replica after its sync | 2% more, within noise |
| One tick thread per node | 2.4% less CPU, at 1-1.6 ms more p99 |
| The AVX2 kernels instead of AVX-512 | Equal CPU, so instruction counts are not the limit |
| Vectorizing the generator's fluxes | 2% of a tick. Not kept: it needs `unsafe`, and no user gains |
| Queuing interior fluxes until a read; prefetching the next region | Not built. Both help only physics that reads nothing |

Without field checkpoints the run takes 10% less CPU, and halving the rate of the 1 Hz regions saves 5%. The generator and the
benchmark's recording take about 9%. No remaining item that I could name is worth more than 1-2%, and the target needs 22%.

## Fourth round

I had concluded that no item was worth more than 1-2%. That was wrong, because a flat profile hides costs that are spread over every
function: which core runs the code, and whether its memory requests overlap. The ledger takes 21 µs per tick over three replicas when its state is
cached, and 71 µs when it is not. The [I/O layers and the benchmark's host](io-cost.md) gave about 9%. The methods are those of the third
round, on a loaded host with AVX-512 (AMD family 26).

| Change | Kind | Its own gain |
|---|---|---|
| A second tick thread only from 5 ms of work instead of 2.5 | Harness | 6-8% (3-12% in single pairs), at 0.5-1 ms more p99 |
| Fat LTO with one codegen unit | Build | 3.3% and 5.0%, in two sets of four pairs. One codegen unit alone gives 3.7% |
| A tick prefetches the counters and border cells of the next one during its fluxes | Product | 11-15% of a tick on five machines, which is about 4% of the CPU. 5% of a tick if the columns are loaded first, as for physics that reads cells |
| Records share 16-record chunks per region; tick outputs reuse their buffer; a backlog loads the counters once; open ticks are in a queue | Product | 2.9% and 5.5% together; allocation alone 1.8% in the profile |
| Flushed replicas are prefetched by the thread that replicates them | Product | Not measured by itself |

Side by side on that host, everything together gave 20-26%. Alternating runs on idle hosts without AVX-512 gave less, and the CPU target is still missed:

| Workload | Cores before (`d50efbc`) | After (`cbe47b3`) | p99 before, ms | After |
|---|---|---|---|---|
| `exchange_only.toml` | 1.12, 1.17, 0.98, 1.01 | 0.93, 0.88, 0.90, 0.81 | 7.9, 7.9, 6.7, 7.1 | 8.6, 8.1, 8.1, 7.7 |
| Valkey in the same rounds | | 4.66, 3.30, 3.09, 2.87 | | 26.6, 19.9, 14.6, 14.1 |
| `zirconia.toml` for 10 s | 6.45, 6.45, 6.44 | 5.83, 5.78, 5.97 | 9.6, 9.4, 9.2 | 9.5, 9.3, 9.4 |

The single tick thread costs 0.6 ms of p99, which leaves the latency target without slack. An earlier trial on another such host gave 1.07-1.15 cores against Valkey's
3.57-4.78. In one on a host with heavy contention, where both builds delivered only 80% of the load, they used equal CPU.

- **Threads.** Ticks that a pool distributes move their 230 KB between cores in every frame, and take 45-50 µs instead of 34. A fixed assignment of
  regions to threads, with stealing at the end, did not recover that: the thread count and the stolen tail still changed from frame to frame. It was
  not committed. One thread is also the default of `run_scheduler`.
- **Fat LTO** had shown no gain in two earlier rounds, whose alternating runs could not resolve 5%. It makes the benchmark's build take 4.5 minutes instead of 1.3.
- **The next tick.** The third round had dismissed this as useful only for physics that reads nothing. The first version did make reading physics
  3.5% slower, because its hints competed with the credits and sends. Issued only during fluxes, when no other request is outstanding, they help both.
  The prediction is a list of addresses per thread, and is made only after the same order occurred twice. On a host without AVX-512 (family 25), one
  heavily contended run showed no gain: 62.8 µs with it and 60.4 without. That processor has far fewer miss buffers.

| Attempt | Result |
|---|---|
| Hints for every second or fourth line, to start the hardware prefetcher | Ticks 30-44% slower |
| `prefetchw`; plain loads in steps; loading one or two columns first | 2% slower; 39%; 2-3% |
| Hints for the inbound counters, and the outbound ones in the steps | 2% of a tick. Not kept; the next-tick prefetch covers them |
| Also prefetching the next tick's replica, leadership and sessions | 2.4% of a tick, within noise, for 50 lines in three crates. Not kept |
| Also prefetching its first columns | 2-4% slower |
| Checkpoints without hints, or with the column loaded first | Backlogs 13-18% slower; 1-3% slower |
| Huge pages for the code | 2-4% more CPU, probably because the nodes then no longer share it in the cache |
| Pinning each node to one CPU | 10% less in three pairs and 1.5% in a fourth, at 1.5 ms more p50. Targets are for unpinned runs |
| `lazy_follower_delay_ms = 200` | Equal |
| Followers that apply nothing; credits logged once per second; 32-bit live columns | Not built. Each would give a calculated 5-8%, but slows a failover, repeats credits after one, or changes `get_cells` |

## Fifth round

Unless stated, figures are from simultaneous runs on a loaded, often contended host with AVX-512. No gain was confirmed on an idle one, and the CPU target is still missed.

One change was kept. A 1 Hz region logged its interior flow in every tick, although the interval of one second permits one unlogged tick. It now does so in every
second tick. One pair gave 2.6% less CPU, of which about 1.5% is in the checkpoint functions. I had estimated 3.5%, but the cost follows the changed
values more than the scanned ones. A failover of such a region can now rewind one tick.

### The tick thread as the I/O thread

Pinning a node's tick thread and its primary I/O thread to one CPU saved 6-12% in eight rounds, and pinning them to two CPUs saved nothing. I took
that for cache locality, and built it without pinning in `016d121`: the host's thread serves the sockets inside `wait_for_lifecycle_events`, and the primary
thread only writes the log.

| Variant, four rounds with all at once | Cores, mean |
|---|---|
| Unchanged | 1.56 |
| Pinned to one CPU | 1.42 |
| The host's thread handles everything but the write | 1.58 |
| The writing thread also handles its own sync | 1.59 |

It was reverted. Running the node became 1% cheaper and ticks not at all, while each sync took two more wake-ups. A third to a half of the gain from pinning is in the
kernel, where a wake-up on the same CPU needs no interrupt. The remainder is spread evenly.

A small program explained why locality gains so little here. It updated 0.8 to 12 MB once per frame. Without a pause, 196 KB took 3-4 µs up to a total of 6 MB. After a sleep of 13 ms
it took 14-24 µs at every size. On these virtual machines no cache survives a frame, whichever thread runs.

| Attempt | Result |
|---|---|
| Reversing the order of regions in every second frame, in that program | Equal, for the same reason |
| An AVX-512 kernel without branches for every block of lanes | Backlogs from 2% to 5% slower |
| Skipping the hints that the previous tick has already issued | Equal |
| No rollback log for fluxes, as an upper bound | 5% of a tick in one run and 1% in the next. A packed log was equal, and non-temporal stores 4% slower |
| Prefetching the generator's next fluxes; reusing its buffer of accepted amounts | 3% of a tick, then equal; 2% slower |
| `FALLOC_FL_WRITE_ZEROES` instead of zero-filling | Not built. The virtual disk does not support it |

A trace counted 7.8 wake-ups of the I/O threads per node and frame: 4.2 for packets, 1.6 for syncs, 1.1 for timers and 0.9 for the batch. On a contended host, `zirconia.toml`
had 37,000 per second, by subtraction about 9,000 of them for frames, because slow commits turn frame polling off. That is one reason why it misses its CPU target there.

### The benchmark limited `capacity.toml`

At 39.5 million transfers/s offered, runs delivered 32-36 million on only 10-12 cores, and up to 4.4 cores' worth of time was charged to the generator. The nodes were
waiting for room in their output rings, while the benchmark's parent spent 71% of its samples in page faults. After any stall it decoded all rings into fresh
vectors, and the histories of all regions doubled their capacity at the same moment.

| Change to the benchmark, on an otherwise idle host | Million transfers/s |
|---|---|
| None | 35.1, 36.1, 34.1 |
| Batches of about 4,096 observations, in a reused vector | 38.9, 37.1, 37.6 |
| That, and initial capacities that differ by region; alternating with the previous row | 39.5, 39.3, 39.2 |

The load and the recorded observations are unchanged, and the runtime is no faster.

### Longer runs

The largest finding was that [longer runs cost more](drained-borders.md).

## Sixth round

I had estimated the remaining small items at 5% in all and left them. They were worth about twice that: 3% each in the ledger, in [the path of a
record](io-cost.md#second-round-the-path-of-a-record) and in [frames, reports and the generator](frame-cost.md). Gains are from simultaneous runs on a loaded host with
AVX-512, and were not confirmed on a separate idle one.

| Change in the ledger | Its own gain |
|---|---|
| The border margin is separate for debits and credits, and a checkpoint measures it while its column is cached | 0.7-0.8% in two profiles |
| Dense blocks of a column are packed in groups of eight, by a kernel per bit width | 0.6-0.8% in those. A cached snapshot takes 26-29 µs instead of 63-72 |
| A replica's cursor over lane writes stays in registers | 3-6% of a cached record; 0.3-0.5% in the profiles |
| A replica loads a large record before it validates it | Not separable from noise. The serial misses that it removes were 0.4% |
| Together, with fat LTO | 1.6% in five rounds and 3.2% in six |

| Attempt | Result |
|---|---|
| A lazy follower that gets only snapshots, as an upper bound: no entries and no hedging | 6.4% less CPU, but a p99 of 14 ms instead of 9-10. I had expected 15%. Each hedge would also have to send seconds of log |
| Prefetching the next region's whole columns throughout a tick, so that no line is hinted twice | Ticks 6-27% slower at eleven settings, and 38-47% with level 2 hints |
| Prefetching the list of predicted lines; other step sizes; loading a prefetched column again | From 2% faster to 7% slower |
| Loading only the lines that fluxes touch, in a small program | 20 µs for six columns, against 17-19 for all lines. One core loads a line in 5-7 ns either way |
| An AVX-512 kernel for counters only | Equal |
| Grouped packing for sends too | Not kept: a border rarely fills a block |
| `opt-level = "s"` for the protocol crates, for fewer instruction misses | 1.4% more |
| Profile-guided optimization, trained on the same workload | 5.6% less in six rounds, spread over all files. Not a default: a profile is valid only for one compiler and one source tree, and must be trained on the host's physics |

My first profile-guided build was 5% slower. The benchmark kills its nodes, so the profile held only the parent, and all code of a node counted as cold.

## A 30 s against a 300 s partition

One run each on a loaded host: the world of `three_failures.toml`, with five of twelve nodes isolated until
second 310. Each cell gives the short partition first.

| | Without players | With 2,000 players |
|---|---|---|
| Catch-up, ms | 206, 208 | 207, 184 |
| Peak memory of any node, MB | 41.1, 41.4 | 80.7, 96.3 |
| Network in the first second after the heal, MB | 7.3, 7.0 | 7.7, 16.6 |
| Network in the first ten seconds, MB | 73.8, 70.7 | 76.6, 82.1 |

Links cost the same for both lengths. I first attributed the burst to clients' retries, and bounded the
commands that wait for an unreachable region. The bound was missing, but the burst stayed. Tracing large
messages in the simulator showed 8.5 MB of snapshots: placement moves a few regions onto the nodes that the
heal makes available, and a snapshot of a region with players reaches 2 MB.
