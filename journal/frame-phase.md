# One sync per frame

## Problem

After packing, `zirconia.toml` has 21 nodes that tick at 60 Hz, or 1,260 frames per second. They made 2,830-3,140 syncs per second:
one for a node's own ticks, one for those of the leader that it follows, and more for lazy entries and for the commands and parcels
of slow regions. Log writes were about 10% of a node's CPU, without the wake-ups around them.

## Options

Runs have 200 processes on an otherwise idle 32-vCPU host, 40 s of warm-up and 12 s of load. One build varies by 10% between runs,
so the sync counts are firm and the CPU figures are not. The hosts differ in speed.

| Host | Variant | Syncs/s | Cores | Border p99, ms | Command p99, ms |
|---|---|---|---|---|---|
| 1 | `256d7e3`, after 20 s | 8,714 | 6.04 | 9.5 | 25.8 |
| 1 | Packing and command streams | 3,136 | 2.65 | 9.5 | 20.7 |
| 1 | With frame shifts and merged syncs | 2,051, 2,093 | 2.46, 2.79 | 9.7, 9.6 | 22.2, 21.6 |
| 1 | That with one phase for all nodes | 2,071 | 2.67 | 8.0 | 22.7 |
| 1 | Frame shifts and merged syncs, without commands | 1,667 | 1.77 | 9.4 | |
| 2 | Only slow regions wait for the frame (`sync_merge_delay_us = 0`) | 3,914, 2,828, 2,835 | 3.99, 3.09, 3.44 | 11.8, 9.8, 9.7 | 24.9, 21.6, 22.2 |
| 2 | With shifts, merged syncs and waiting lazy entries (chosen) | 1,544, 1,547, 1,531 | 2.96, 3.26, 3.15 | 9.5, 9.1, 9.0 | 22.1, 22.8, 22.6 |
| 3 | `256d7e3`, after 20 s | 8,721 | 6.15 | 9.5 | 25.7 |
| 3 | `90162f1`, with the changes below, after 45 s | 1,755 | 2.70 | 9.8 | 21.3 |
| 3 | That with `max_fast_region_count = 3` | 3,276 | 3.78 | 9.8 | 20.2 |

Shifts and merging save about 1,060 syncs per second, slow regions about 300, and lazy entries about 230. The median CPU on host 2
falls by 8%, but the ranges overlap. Median border latency rises by about 0.4 ms. One phase for the whole cluster saves nothing more,
and would need a common clock.

The suggestion to the host is a shift, not a time. It works at any frame rate, and aligns the ends of the frames, which is what
shares a sync. The benchmark's host applies it. A host that ignores it merges only while its frames happen to coincide.

## What failed

These are from the simulator, with three nodes at 60 Hz.

- At a round trip of 3 ms, nodes made 1.70 syncs per frame instead of 1.34. The failure detector never probes a busy peer, so the
  transit time was unknown, and three transits added up around the ring. Followers now probe once per 64 frames.
- A frame that a pause had made late waited again, for a counterpart that had already been written.
- One commit over 10 ms made the lazy follower eager for 250 ms.

| 2 ms round trip, 2 ms jitter, a pause of 2-16 ms per node and 160 ms | Syncs per frame | Packets per frame | Border p99, ms |
|---|---|---|---|
| No merging | 2.27 | 4.59 | 17.2 |
| Merging | 1.40 | 4.60 | 18.0 |
| Hedging after 14 ms instead of 10 | 1.38 | 4.51 | 18.2 |
| Hedging for 20 ms, doubling while it recurs | 1.35 | 4.39 | 18.1 |
| That, and late frames do not wait (chosen) | 1.32 | 4.38 | 16.9 |

On 25 two-core machines with CPU steal, one run before the last two changes showed no gain: 2,990 syncs per second and 3.8 cores,
against 2,060-2,780 and 3.2-3.6 without the phase.

## The roofline

A frame needs one sync, one append, one acknowledgement and one packet per neighboring node, about seven packets in all. That is
1,260 syncs and about 8,500 packets per second, against 1,755 and 10,000 now. Fewer syncs and packets can therefore save about 6% more.
A profile of the fast nodes, on a loaded host, is flat:

| Work | Share of CPU |
|---|---|
| Ticks, with the generator and the reading of commands | 31% |
| Sending and receiving packets, with TLS | 19% |
| Log writes | 10% |
| Applying records, on three replicas | 10% |
| Raft | 8% |
| Waiting in `epoll` | 5% |

Not built: letting two nodes of a set commit for the third would save a third of the syncs, about 3%.
