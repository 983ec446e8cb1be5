# Threads and wake-ups on 200 nodes

## Problem

`zirconia.toml` spreads the load of three nodes over 200 processes and allows 8 cores. Without players they made about
59,000 context switches, 27,000 packets and 8,400 syncs per second, on 5.2-5.8 cores. Half of the CPU was in system
calls, and 28% in waking and switching alone. The user-space profile was flat: every wake-up starts with cold caches.
The total divided by the context switches is about 100 µs, so their number is what matters.

Figures are from a 32-vCPU host that ran nothing else, with 6-8 s of load and `--set ticks.slow_hz=0.5`, unless stated.
The profile and the context switch count are from a host with other load.

## Thread model

| Design | Thread wake-ups per follower append, disk waits excluded |
|---|---|
| Network thread, node thread and log thread, joined by channels | 4 or more |
| One lock; a network thread and a log thread | 2 |
| One lock; two equal threads on one epoll instance, either of which writes the log (chosen) | 1 |

The counts follow from the designs; only the last was built. The timer is a timerfd, so a host thread moves it without
waking anyone. Asynchronous disk I/O was not built: it would save only the leader's hand-off, about 5% of the switches.

## Polling frames

No commit waits for an inbound frame, so a busy node can read frames when it is awake anyway. These runs, with players,
alternated while other tenants competed for the physical CPUs, which caused every p99 above 11 ms.

| `frame_poll_interval_ms` | Cores | Border p99, ms |
|---|---|---|
| 0 | 7.78, 8.12, 8.61 | 5.9, 14.9, 23.2 |
| 5 | 9.89, 8.34, 7.65 | 43.2, 22.8, 8.5 |
| 8 (chosen) | 7.50, 8.48, 6.78 | 10.3, 19.6, 9.5 |

8 ms has the lowest median, 0.6 cores below 0 ms, but the ranges overlap, so the gain is not proven. Its cost is clear:
in undisturbed runs p99 rises from about 5 to 10 ms. It is the default because CPU is near its target and latency is not.

Later runs on an idle host separated the ranges: 7.34, 7.00 and 7.45 cores with 8 ms, and 7.83, 7.68 and 7.96 with 0, at a
p99 of 9.7 against 4.5 ms. On separate machines polling cost the latency target, so it now turns off when commits take over 4 ms.

That limit applied to the mean plus two deviations of the last 32 commits, which on separate machines is 3-5 ms. Nodes
therefore polled much of the time. On 30 one-core machines, the 95th percentile from commit to arrival was 5.5 ms with the
default and 2.0 ms without polling, and border p99 was 11.8 and 12.4 against 9.6 ms, at equal CPU. The 99th percentile of
a commit was about twice its mean, so the estimate is now at least that. Means are 2.2-4.5 ms there and about 1.5 ms on
one host, where polling stays on.

## Commands

Players add about 3 cores. The client first sent a region one batch per 2 ms whether or not earlier ones were answered,
and the benchmark ran it on one thread. On an overloaded host no command completed during the load. The interval now
grows with the unanswered batches, and the benchmark's client has three threads. These two changes were measured
together with the allocator change and the followers' delayed apply, under a profiler:

| | Command p99, ms | Cores |
|---|---|---|
| Before | 74, 73, 64 | 9.11, 9.30, 8.65 |
| After | 28, 26, 26 | 9.20, 8.36, 8.41 |

At a load average above 130, some runs still complete only about half of their commands during the load.

## Folding commands into ticks

`zirconia.toml` for 8 s, alternately, without contention:

| `fold_commands` | Cores | Syncs/s | Border p99, ms | Command p99, ms |
|---|---|---|---|---|
| false | 12.82, 12.23, 12.05 | 24,000-24,400 | 11.1, 11.7, 11.1 | 15.6, 15.8, 14.4 |
| true (chosen) | 7.17, 6.93, 6.99 | 8,800 | 9.4, 9.2, 9.4 | 25.9, 25.7, 25.6 |

Committing at once answers 10 ms sooner, but takes 5 more cores and runs the disk near its limit of syncs.

## What failed

Transparent huge pages for the heap, against TLB misses: 5.74 and 5.44 cores without, 6.10 and 5.72 with, on a host with
other load. They later gained 10% on three nodes and were adopted; see `commit-path.md`.

## A slow replica

`exchange_only.toml` on 12 nodes, with 50 ms added to each sync of a busy leader: border p99 from 2 s after the fault
was 7.5, 8.3 and 7.8 ms. No further mechanism was needed.
