# Subscriptions

Paths omit `crates/zinc-flux-` and `src/`. All runs were on a host at a load of 65 to 115 on 32 cores.

## Problem

Gateways need live cell values for up to 1,000 viewers per node. The change stream shows interior flow only once per second, in JSON, and the
leader built each reader's line under its lock. That caused [N8](bug-N8-change-readers-stall-node.md) and [N242](bug-N242-large-change-lines-wait.md).
With remote hosts, the live values are not even on a node.

## Design

The reader's node keeps a *mirror* of the union of its readers' blocks, one per region and rate. Once per period it sends their hashes, and the region
returns the blocks that differ. A live scan is an ordinary write that logs nothing. It thus reaches a remote host, waits for the commit of
its tick, and follows a failover, all without new messages or states.

| Option | Why not (reasoned, not built) |
|---|---|
| The writer pushes to registered nodes | Registrations must survive failovers, leases and moves, and need flow control. Polling costs a round trip and 8 bytes per block |
| The writer tracks changes, as the leader did | A copy per region on the host, and a full snapshot after each failover |
| Varints per value | They cannot be cut at any cell, so subscribers with different ranges could not share an encoding |
| One mirror for all rates | Slower subscribers would miss the packed changes, and the fastest would set the rate of every block |

A block's changes are packed once, as offsets of one width from their minimum, and each subscriber copies its part. One that has missed two changes
of a block gets its values instead, so its whole state is one version number. The built-in planet takes 1.17 bytes per value at 20 Hz, the first update included.

The scan itself hashes and packs under the lock. That is why a live scan is limited to 262,144 values. I did not time it by itself; the
2 ns per value in the code are an estimate. A change stream's scan of a million values may exceed 2 ms.

## Ticks beside 1,000 subscribers

`examples/subscription_load.rs`, on six cores that the subscribers' process shared. Each run had 9,600 ticks, or 14,400 where marked.

| Build | Late ticks, one node | Late ticks, three nodes |
|---|---|---|
| All updates at once | 16 (14,400), 5, 0 | 3 (14,400) |
| Updates spread over half of the period | 0, 0, 0 | 0, 0, 15 |

I attribute the late ticks to the four HTTP threads and the subscribers occupying all six cores at once, but these few runs do not prove it. On cores that
were shared with builds, 221 of 4,800 ticks were late: nothing gives ticks priority over the HTTP threads.

An update of 4,096 values in 128 rows costs 60 to 100 µs, mirrors included. I had expected 10. The profile is flat: 16% copies of
short runs from blocks that another core has written, 11% `malloc`, and 18% the kernel.

## Change streams

They take their cells from a mirror of committed values, and share the JSON of large lines. Readers on three nodes followed 786,432 values of the
planet for 10 s, in one run each:

| Readers | Longest time without a line, before | After | Failed requests, before | After |
|---|---|---|---|---|
| 8 | 3.0 s | 0.75 s | 1 | 0 |
| 60 | 13 s; some got none | 0.87 s | 113 | 0 |

In N8's script, the slowest command of another region took 0.04 s in both runs, against 0.13 s and 0.21 s with a failover.

**Wrong guess.** I first let a line's cells be ahead of its commands, because the manual did not promise otherwise. The promise check relies
on it, and failed at once. If a scan is ahead, the node now reads the commands again and cuts them at the scan's last one. Lines of a busy region are then
about 60 ms apart.

A mirror's versions mean nothing on another node, so a stream that resumes there starts with a snapshot. Hosts that call `ReadChanges` with
quantities get their cells from mirrors inside the leader.

## A slow region made streams wait

The TypeScript client reached only 54,000 to 117,000 commands/s with 4,000 tasks, while it was mostly idle. Replies came on a grid of 50 ms, on one
node too. Commands in the 20 ms before a tick made the node batch for a second, even if the region ticked at 1 Hz, and streams were then read only by
their 50 ms timer. Regions below 20 Hz no longer count, which alone gave 276,000 to 384,000.
