# Work under the node's lock

## Problem

Three nodes carried at most 9.7 million transfers/s, while most cores were idle. The target is 20 million. **They now carry 14.4 million, so it is missed.**

The workload offers 23 million:

```sh
zinc-flux-bench run workloads/capacity.toml --set deployment.node_count=3 --set ticks.slow_hz=1 --set run.warmup_s=8 --set run.duration_s=7
```

"Idle" figures are from 32-vCPU EPYC hosts, with four tick threads per node. "Loaded" ones are single runs of 5+5 s on eight reserved cores of a busy host
(family 26), with one tick thread per node; their noise is about 10%.

## Where the time went

Shares of the three nodes' CPU, loaded:

| Work | Before, at 8.3 million/s | After, at 12.2 million/s |
|---|---|---|
| Ticks, outside the lock | 32% | 37% |
| Applying records | **17%** | 15.5% on the apply thread, **1%** |
| TLS and sockets | **8%** | 7% |
| Raft, with the copies into the log and packets | **12%** | **12%** |
| Frames and the leaders' other work | **8%** | **7%** |
| Commit events, reports, timers, starting jobs | **4%** | **6%** |
| Checking out and staging ticks | **3%** | **3%** |
| Disk writes, and waking threads | 16% | 12% |
| **Under the lock** (the bold cells) | **52%** | **29%** |

## Roofline

A transfer takes 0.34 µs of CPU over three nodes on the loaded host, and 0.43 on the idle ones. So 20 million/s need 7 to 8.6 cores, and about 0.9 GB/s of disk writes while new
segments are zero-filled. With 29% of that under three locks, each would be held for 66% to 83% of the time. The limit of one lock per node is thus 24 to 30 million/s,
if ticks never waited. Ticks need the lock twice each, and make no progress during anyone else's hold.

## Changes

| Million transfers/s | Loaded | Idle, three alternating runs |
|---|---|---|
| Before | 8.3, 9.2 | 8.0, 9.7, 10.2 |
| Apply jobs | 9.6 | Not measured alone |
| Those, and sockets outside the lock | 11.6, 12.2 | 14.4, 14.6, 14.2 |

The share of holds over 2 ms fell from 0.4% to 0.14%. The longest stayed at about 15 ms.

### Apply jobs

A replica whose backlog reaches 128 KiB lends its state to a thread (cluster `region/apply_jobs.rs`). Idle periods take backlogs from 96 KiB, so a node that has enough of them never starts a job.

| Option | Verdict |
|---|---|
| Apply on a clone, as large regions do | The first write copies the columns, which costs about as much as the backlog. Not built |
| Move the state away, and make readers wait | A leader reads its state for every frame, and each reader would need a waiting path. Not built |
| Lend it, and let any access recall it after the current record (chosen) | Readers already tolerate a state that lacks a suffix of the backlog, so none changed |

I expected recalls to defeat the jobs of leaders, which hold a third of the states. Only 6% of the applying stayed under the lock. A follower whose jobs lag by 2 MiB applies in slices, as before.
Finished jobs return through a queue, so that the thread does not wait for the lock either.

### Sockets

The transport has its own lock, and exchanges packets with the core through a mailbox (`zinc-flux` `network.rs`). The same thread still reads, runs the node and writes, so a light load
has no further wake-up or system call. A host thread still reads polled border connections under the node's lock.

### Light loads

No consistent cost shows, but neither comparison could resolve a few percent. The alternating runs had heavy CPU steal, except for the last one with the changes. The simultaneous ones shared eight cores
of the loaded host, and their second build also had unrelated changes.

| Runs | Cores before | After | Border p99 before, ms | After |
|---|---|---|---|---|
| `zirconia.toml`, alternating | 4.70, 4.44, 4.18 | 3.79, 4.19, 2.81 | 91, 53, 45 | 33, 41, 8.8 |
| `zirconia.toml`, simultaneous | 3.00, 3.11, 3.10 | 3.55, 3.15, 3.13 | 100, 44, 49 | 110, 41, 47 |
| `exchange_only.toml`, alternating | 1.52, 1.36, 1.18 | 1.34, 1.41, 1.14 | 27, 14, 9.2 | 13, 17, 11 |

## Failed: ticks that do not wait for the lock

The commit "Check out announced ticks early" added `Batch::announce_ticks`, and "Remove early checkouts" reverts it. Whichever thread held the lock checked out the next 128 announced regions and staged the finished
ticks, whose commit IDs were predicted. Tick threads then took the lock for a tenth to a quarter of their ticks.

| Idle host, million transfers/s; single runs of 6+4 s below the first row | Without | With |
|---|---|---|
| Four tick threads, three alternating runs | 14.8, 15.5, 14.1 | 13.9, 15.5, 14.1 |
| Four, one further pair | 14.1 | 15.2 |
| Two, on eight CPUs | 14.5 | 16.5 |
| One | 11.5 | 10.7 |
| Four, with the log in memory | | 16.4 |
| Four, with 512 regions checked out | | 13.5 |

I had expected over 20 million. An overloaded host skips to the next frame and starts again with its first region, so the regions that were checked out expire. Returning one ran a tick's credits and
their rollback under the lock, and holds over 2 ms rose tenfold. A cheap return was not tried, nor a load just below saturation. The first version began only after a tick's *start* had waited, and most waits then moved to the commits.

## Not moved

| Work | Share | Reason |
|---|---|---|
| Packet and log checksums | 0.5% | They run at memory speed, and load bytes that are parsed next |
| Verifying frames | 0.7% | The rest of a frame's cost is cache misses on its session |
| Copies into the log, into packets and out of them | 1.4% | Each would need entries that share buffers; see [the commit path](commit-path.md) |

## What limits the result

The remaining 29% is flat: no function has 1%. It is the fixed cost per record of Raft, frames and commits, mostly cache misses on state that other cores wrote last. The lock was held for
45-70% of the time in the instrumented runs, some of whose samples included the drain. Reaching 20 million needs either ticks that really do not wait, or that state in several shards, each with its own lock and
all sharing the log and the connections. Several node processes per machine do that today: 24 of them carry 39 million/s.
