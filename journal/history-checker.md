# The history checker and the benchmark harness

## Problem

The checker must judge 3 to 30 million transfers per second from what hosts observed, while those hosts are killed.
Recording runs inside the node processes, so it counts against the CPU figure that the benchmark reports.

## What a tick records

| Option | Cost per tick (420 transfers) | Result |
|---|---|---|
| Every transfer at both ends | 840 records (calculated) | Not built: 6 million records/s for Zirconia |
| Amounts credited in each tick | 12 digests | Not built: a frame with a parcel is applied between ticks, and a new leader cannot know what its predecessor credited |
| Digest of the accepted amounts at the sender, digest of the cumulative applied counters at the receiver | 12 digests | Chosen |

The digest is linear (a sum and a randomly weighted sum), so the checker adds the sender's digests up to a sequence
number and compares the result with each receiver tick. The applied counters come from the runtime; the exported cut
ties them to the cells.

A killed host never learns which of its ticks committed. The checker derives that: a tick is discarded exactly when a
later term continues from a lower tick number. Ordering leaders by time was rejected, because a paused process reports
its events late.

The observation must leave the process before the commit, since any thread may flush the record. One pipe write per
tick does that, and the parent polls the pipe, so the write wakes nobody. A shared memory ring was the first plan and
proved unnecessary. Shares of all CPU samples in `exchange_only.toml`, on a loaded host:

| Part | Share |
|---|---|
| Drawing interior fluxes from precomputed pools | 1.0% |
| Digests | 0.7% |
| Encoding | 0.15% |
| Pipe writes in the kernel | 0.15% |

## Fault injection

- `disk_rollback` names its target when it starts, but needs that node's disk from `age_s` earlier. Copying every
  candidate's directory under a write lock would stall the cluster inside the fault-free window. Hard links and an undo
  log cost one read per write instead.
- `power_loss` is SIGSTOP until the restart, which keeps sockets open and silent. Real writes use `O_DSYNC` and would
  survive, so the wrapper holds them in memory until `sync`.
- Duplicating whole packets 700 times, to reach 3 million duplicate frames/s, failed: 37,000 stale frames/s, 2.5% of
  ticks on time and 1.6 GB in one node, though every answer was right. Raft messages and the responses to their copies
  were multiplied as well. Repeating only the frames inside each packet gives 3.6 million/s on 1.5 cores and 27 MB.

## Measurements that were wrong at first

- A 0.1 Hz region has no tick to miss, so its pause must count from the fault. Counting from *any* fault on the old
  leader reported 9.3 s for a planned hand-over during `disk_latency`. Only faults that stop commits count now.
- A tick in flight when a fault starts was attributed to the previous fault: 386 ms for a `process_kill`, which was the
  pause of the following `power_loss`.
- Treating values of 2^63 and above as wrapped debits failed a correct run with amounts up to 2^62. The limit is now the
  largest possible world total.
- With rate matching, a link into a 0.1 Hz region delivers up to 10 s after a heal without being behind. Catch-up on such
  a link counts only receiver ticks that lacked the backlog, and only until the next fault: a partition 7 s after a
  `disk_rollback` had given that rollback a catch-up of 29 s.
- Peak memory grows with run time until logs and key tables reach their limits. Comparing a 30 s with a 300 s partition
  needs runs of equal length: 57 against 100 MiB became 77 against 95 MiB.

## A fault dated after its failover

`survives_disk_faults` failed about once in 100 runs on a loaded host, because the report counted no leader change. The history showed a failover 30 ms
after the kill. The benchmark dated a late fault when all its actions were done, and flipping bits had taken 90 ms, so the pause seemed to end before it began.
A fault is now recorded between the kills and the disk damage. The corruption case failed in 3 of 600 runs before and in 0 of 900 after; the test is unchanged.
