# The cost of I/O threads, the disk and the benchmark's host

## Problem

After three rounds on [the commit path](commit-path.md), `exchange_only.toml` still needed 22% less CPU. The profile attributed 7%
to the benchmark's host, 5% to wake-ups, 4% to zero-filling and the log's buffer, and 5% to page faults and the transport's copies.

Each figure comes from two builds that ran at the same time, with one seed on the same 16 CPUs, while other builds loaded the host.
One pair has a noise of about 2% in total CPU. Smaller gains are differences in the samples of the changed function, with both
builds in one profile. That overstates a gain if the stalls only move. Tail latencies were mostly set by the other load.

## Changes

| Change | Kind | Its own gain |
|---|---|---|
| The second I/O thread wakes only while the first writes the log | Product | 4.6% (one pair); futex calls alone 1.5% |
| An I/O thread replicates a batch of eight or more ticks | Product | 1.7% (six pairs, from -1.6 to 3.8), at up to 0.2 ms more p50 |
| Zero-filling writes from the huge zero page | Product | 0.6-1.1%, profile |
| A packet prefetches the room for its next message | Product | 0.2%, profile |
| Observations go through shared memory instead of a pipe | Harness | 0.7%, profile |
| Fluxes are stored as whole words, which the compiler vectorizes | Harness | 0.6%, profile |
| The frame loop keeps its ticks in a heap | Harness | 0.25%, profile |

The harness generates exactly the same load and records the same observations as before.

| Together, against `d50efbc` | Cores before | After | p99 before, ms | After |
|---|---|---|---|---|
| `exchange_only.toml`, `25bd09e` | 0.93, 1.25, 1.16, 1.18, 1.20, 1.31 | 0.86, 1.10, 1.11, 1.03, 1.12, 1.20 | 20.9, 13.3, 8.9, 8.6, 10.1, 8.3 | 19.1, 9.4, 9.4, 7.7, 9.8, 9.8 |
| `zirconia.toml`, on 32 CPUs | 8.20, 8.20 | 7.99, 7.95 | 14.0, 12.4 | 14.1, 12.1 |

### One active I/O thread

A trace of every wake-up showed about 1.2 per node and frame that found the other I/O thread under the lock. Each cost an epoll
wake-up, a futex sleep and another pass over the node, on a core with a cold cache. Timers that had nothing to do were only 0.1 per frame.

The second thread now waits on an epoll instance that contains the first, and the primary thread enables that entry only around
its writes. This takes three more system calls per write (0.3%) and no hand-off. Sleeps of I/O threads on the lock fell from 340/s to
20/s, and in epoll from 1,150/s to 910/s. I had estimated 1.1% from the wake-ups alone; the remainder is probably cache locality.

That suggested moving the end of a batch to the same thread, which later handles the replies for the same replicas. Small batches stay
on the host's thread, so nodes with a few regions get no further wake-up. With one tick thread per node (`d70b3c2`), twelve more pairs gave
0.7% less CPU. The p99 was 0-2.9 ms lower (median 0.5) in the nine pairs that other load did not push above 80 ms.

## Failed or rejected

| Attempt | Result |
|---|---|
| Enabling the second thread only 1.5 ms into a write | 1.7% less CPU in ten pairs, but 0.4-0.7 ms more p99 in all three quiet ones |
| The same, only for writes of a large batch of ticks (`4a1a5c6`, reverted) | 0.9% in ten pairs, with a p99 from 0.3 ms lower to 1.1 ms higher in the quiet ones |
| Processing delegated input when the next batch begins | Unnecessary. I feared that the write would wait for that batch, but flushed ticks never wait for staged ones |
| jemalloc with huge pages; also with one arena, a larger thread cache and no decay | 9% more CPU; 3% more |
| mimalloc with `page_reclaim_on_free=1`, or `page_full_retain=-1` | 2-3% more |
| Reno instead of the host's BBR | Equal |
| Prefetching the log buffer after each entry, or the observation ring after each write | No gain |
| Loading the generator's pools before a batch (`60ca187`, reverted) | No gain: the ticks save 0.55% and the load costs 0.5%. I first counted only the ticks |
| Not prefetching the generator's windows | 2% more (one pair) |
| One digest call per link instead of per quantity; a postcard sink that appends byte by byte | 0.2% more; equal |
| rustls' unbuffered API | Not built. In 0.23.49 it still allocates and copies each record in both directions |
| Reusing packet buffers against page faults | Not built. The faults are about one huge page per node and second while the heap grows, not refaults after a purge |

### Larger or unsynced zero-filling writes

One thread filled 16 MiB in every 200 ms while another wrote 96 KiB with `O_DSYNC` every 2-5 ms. Each variant had 16 interleaved rounds.

| Zero-filling | CPU per segment, ms | Commit p97, ms | p99, ms |
|---|---|---|---|
| 512 KiB, synced, from static data (before) | 4.4 | 1.35 | 2.1 |
| 512 KiB, synced, from the zero page (chosen) | 4.7 | 1.28 | 1.8 |
| 1 MiB, synced | 2.5 | 1.51 | 2.1 |
| 2 MiB, synced | 1.6 | 1.83 | 2.3 |
| 512 KiB, one sync at the end | 2.2 | 1.81 | 3.0 |

Fewer syncs would save another 0.6% of a node's CPU, but a commit's flush then includes more zeros, and a slower device would multiply
that delay. The zero page gains nothing in this small program. In the node, pinning and mapping the static data took 0.55% of the samples,
which disappeared.

## Second round: the path of a record

The path from a sealed record to the disk and the peers took about 35% of the samples. The aim was 5% of the total, and the result is about 3%.
Two methods were used, both with thin LTO on ten CPUs of a loaded host. Simultaneous runs with one seed compare total CPU, and single rounds
vary by several percent. A profile of two simultaneous runs compares functions, within 0.4% for all of Raft.

| Change | Its own gain |
|---|---|
| A replica observes a sync at its next input, unless it depends on it | 0.9% (nine rounds) and 1.6% (seven, four of them overloaded); 0.8% in `handle_batch_synced` |
| A node reuses two buffers for sent packets and one for received ones | About 1%, profile, for an earlier version with more buffers |
| Entries move into the memory log instead of being cloned | About 0.3%, profile, not separated from the prefetches below |
| A tick prefetches only the fields of its Raft replica, not what they point to | 0.3%, one profile |
| Record chunks have a power-of-two size, for 8 to 16 records | No CPU gain; 9 MB less RSS per node, of 380 (six rounds) |
| Together, against `5360a0f` | 3.0% in nine rounds (from -1.1% to 10.1%), with a lower p99 in seven |

The third round of [the commit path](commit-path.md) had skipped only the `advance` after a sync, and gained nothing. The cost is the
cache misses of the visit, so the sync must not touch the replica at all. A follower's acknowledgement is held outside the replica, and
a leader's sync commits nothing before a follower has acknowledged. In the steady state neither needs the visit.

| Attempt | Result, in the profile |
|---|---|
| Prefetching the next replica's entry data, and the log's record of each group, before `advance` | Equal: the copies save 0.7% and the hints cost as much |
| Prefetching the room for a follower's next entry | 0.15% less, within noise |
| Prefetching the replicas of a lazy flush or a retransmission; parsing a packet once for both prefetch passes; reserving the list of held messages | Equal |
| `MIMALLOC_PURGE_DELAY=-1` | Page faults stay at 1.8% |
| One receive buffer per connection, and four spare send buffers | Replaced before a comparison, because every connection that ever received a snapshot would retain up to 1 MiB |

These costs remain:

- **Page faults, 0.2-1.8%.** No log retains much. Of 258 MiB in allocations from 512 bytes, 215 are columns and lanes, and 21 are records. During the measured 15 s
  the RSS grows by 20-30 MiB, of which about 10 are live data.
- **`writev`, 5%.** Copying and page allocation are only 0.5%. Most of the rest is the TCP path, which on loopback includes the receiver's half and its wake-up.
  A node sends about four packets per frame, and needs three. About one segment in five is a pure acknowledgement.
- **The log's write, 5-6%.** This file system has no journal, so every `O_DSYNC` write also writes the inode, whose modification time has changed. That is 1.6%, and no open flag avoids it.
- **rustls' receive buffer, 0.6%.** It shrinks to 4 KiB after every packet and grows again. Only the unbuffered API avoids that, and it adds a copy when sending.
