# Failure timeouts per group, and under CPU steal

## Problem

A node that held one region of 1024 x 1024 cells asked its peers for 1.44 s to answer, so its 60 Hz regions failed over in 1.6 to 1.9 s.
Machines with CPU steal had the opposite problem (K10): a peer tolerated 1.5 times the latest late answer, and the next pause could be longer.

## Large regions

| Option | Result |
|---|---|
| No allowance at all | Not run. A large region's failover copies every column and rewinds a second of flow, and a received snapshot is still decoded under the lock |
| A detector per group | Not built. Every group would probe |
| **One detector per node; a large group ignores its verdict until its own allowance ends** | The small region's slowest command across a SIGSTOP fell from 1,626-1,877 ms to 116-127 ms |

This needs [the jobs](large-regions.md): a node that holds its lock for 100 ms would otherwise lose its small regions. Accounts are still
encoded under the lock, so they keep a node-wide allowance. The sync timeout and the log's retention follow the node's largest region.

## CPU steal

| Option | Result |
|---|---|
| A longer timeout for all | Breaks the 150 ms on quiet machines |
| Only the observer learns, as before | It sees only pauses that meet its probes, and a new follower has seen none |
| **The node measures the lateness of its own timers and announces three times that** | Below |

The multiple is three because a timer is late by only a part of a pause: a pause of 120 ms, the shortest that causes a failover, shows as 80 ms,
and must cover the next one of 200 ms. The heartbeat already had a field for it.

In virtual time, three machines lost 30% of their time for 120 s. Of 8 seeds at 60 Hz, two had failovers, both in the first 0.4 s; at 1 Hz none had.
One run of `cpu_steal.toml` on real processes had no failover in its 37 s window.

**Cost.** We expected 400 ms for a real loss right after steal, and measured up to 554 ms. The probable cause is that an observer counts its own pause
as a part of the peer's late answer. 107 s after the last pause, the loss takes under 150 ms again.
