# Admission and bounded steps

## The problem

At `b7ad05b`, one stream through a follower left a node 43% of its ticks, and another region's commands went from 10 to 247 ms. The only
limits were in bytes: 8 MiB per stream, 32 MiB per node and 4 MiB per region. Whatever had arrived was executed, and later applied, in
one hold of the node's lock. A snapshot encoded up to 90 MB of keys in another.

## Admission

| Option | Verdict |
|---|---|
| Stop reading the stream | Blocks the other regions on it |
| Refuse once the oldest queued command is 100 ms old | Not built. At ten times the capacity, a second of work is queued by then |
| The leader sends credits | Not built. It must divide them among up to 1,000 origins, and they expire with each failover |
| **A flow may have waiting what was served for it in the last 100 ms** | Little's law bounds the delay. It needs no message, and holds wherever the bottleneck is |

With the last, admitted commands took 112 ms at the median through a follower, and 110 to 135 ms for puts of 1 and 16 KB and for transfers.

**Only the origin refuses.** We first planned to pass a leader's refusal on if only one copy had been sent. But the network may duplicate that
copy, and deliver the duplicate to the restarted leader. The origin now keeps a request that the leader has refused, so `not_admitted`
always means that no copy exists.

**Overtaken requests take no credit.** Otherwise 2,000 payments per second to a silent region, which wait for seconds, would use up the
credit of their caller's other commands.

**The C ABI has no new status.** The manual's C# host throws on any status but `UNAVAILABLE`, so it would crash in its first overload.

## Steps

The core has no clock, so a slice is measured in estimated cost. These are single runs with plain moves in JSON over loopback, two regions
at 60 Hz on one leader, and 16 flooding streams. The first three rows ran on 8 cores of a busy machine, and the first had 33% CPU steal.
They show the direction of each change, and not its exact gain.

| Change | Goodput, per s | Refusals in the run | Other region, p50 / p99 ms | Holds over 2 ms |
|---|---|---|---|---|
| Credits and slices of 256 Ki in the core | 130,000 | 81,000 | 146 / 290 | 14% |
| Fair reads, refusal before decoding, yielding the lock; keys encoded off the lock; small lazy flushes | 278,000 | 133,000 | 19 / 33 | 1.0% |
| A reader without the lock; slices of 128 Ki and records of 48 KiB | 180,000 | 6.4 million | 18 / 37 | 1.2% |
| Reads of 16 KiB instead of 8, one submission per hold; on 32 quiet cores | 273,000 | 6.6 million | 15 / 25 | 0.2% |

The second row's reader waited for the lock at every check of a token and every submission. It refused so slowly that 1.5 s of commands stood
in the sockets. It now reads a published view, and leaves its requests in a queue.

## What the long holds were

We logged each hold over 1.9 ms, and matched it with the samples of a profile.

| Cause | Hold | Result |
|---|---|---|
| The first write to a huge page, on a virtual machine | 5 to 13 ms | Open. It is a quarter of the samples in long holds. Without huge pages, one run had 18% less goodput and no fewer long holds |
| An audit's sums over 10,000 accounts, and their snapshot | Up to 10 ms | Not changed here |
| Decoding forwarded commands | 1 ms per 256 KiB | One read of 128 KiB per event, charged to the next slice |
| Thousands of searches for recipients, and their responses | Up to 18 ms | At most 128 of each per call |
| A batch of up to 16,384 deliveries | Up to 15 ms | At most 128 deliveries per batch, and 32 batches in flight instead of 4 |

Peer TLS was under 2% of the leader's profile, so it stays under the lock. So do the answers to probes, which wait for one hold at most.

## What failed

- **A node hung in one run,** which did not recur. We found this cause by reading: with under 4 units of budget left, a follower applied 0 bytes, asked for another turn and got it. Budgets
  were multiples of 4 until packets were charged by their length. The simulator missed it, because its floods never build a follower's
  backlog of 192 KiB. A turn now costs something even if it does nothing.
- **A tick read one round of the streams, and left the rest to a thread that slept** for up to 50 ms. A client with 8,192 commands in flight got
  187,000 per second instead of 250,000. The tick now wakes that thread.
- **Rounds of a fixed size** let a flood delay another caller by several slices in the simulator, whose slices are smaller. A round is now half a slice.
- **`yield_now` for the lock's waiters** can give the CPU away for milliseconds. With a spin of 150 µs, three alternating runs on busy cores gave 206,000,
  199,000 and 288,000 commands/s against 194,000, 172,000 and 290,000, which is within the noise.

## Against `b7ad05b`

Three alternating runs of 5 s on 8 cores of a busy virtual machine, with a shared disk, and the load generator on the same cores. It sends JSON, never backs off,
and keeps 65,536 commands in flight per stream. On a quiet node, the other region's p99 is about 20 ms. The change to a spin came later.

| Flood | Version | Goodput, 1,000/s | Ticks of 120/s | Other region's p99, ms | Other token's p99, ms |
|---|---|---|---|---|---|
| 8,192 in flight | Old | 240, 142, 147 | 119, 114, 113 | | |
| | New | 198, 233, 212 | 120, 120, 119 | | |
| 16 streams to the leader | Old | 205, 177, 173 | 89, 90, 89 | 236, 217, 263 | 240, 227, 253 |
| | New | 152, 156, 166 | 121, 120, 118 | 171, 58, 64 | 183, 47, 61 |
| 4 streams to a follower | Old | 138, 171, 101 | 17, 14, 15 | 1,421, 1,090, 1,417 | 1,131, 968, 1,223 |
| | New | 309, 293, 258 | 121, 119, 120 | 45, 49, 77 | 37, 48, 65 |

The second case lost goodput. Refusals let its 32 threads send more, and they compete with the node for the cores. On 32 quiet cores it had 273,000.

## What remains

Single runs of 4 to 5 s, with a client that never backs off. All ticks ran in each. All but the last row are from 32 quiet cores, before the tick woke the
reader and before sparse streams went first.

| Flood | Goodput, per s | Other region's p99, ms | Holds over 2 ms |
|---|---|---|---|
| Puts of 1 KB; of 16 KB | 70,000; 7,700 | 25; 30 | 0.07%; 0.02% |
| `get` of 1 KB | 13,000. The rest get 503, because retained results fill the key table | 28 | 0.08% |
| Account reads on 256 connections | 15,000 | 36 | 0 |
| 400,000 new accounts | 165,000 | 19 | 0.3% |
| 500 streams | 154,000 | 118 | 2.6% |
| Transfers to 6,000 accounts of another region, on 8 busy cores | 72,000 (`b7ad05b`: 77,000) | 62 (76) | 6.6% |

The limits on searches and deliveries cut that last case's holds over 8 ms from 94 to 3, but not those over 2 ms. Each transfer still searches for its recipient with
requests of its own, and those are counted per call but not charged to the slice.

## Buffers

A token's reserve was an eighth of `max_buffered_bytes`, outside that limit ([N241](bug-N241-reserves-exceed-buffer-limit.md)), and responses had
no shares at all. A quarter of the limit is now divided among the world's tokens. In the rest, a token may hold twice what stays free, as
switches share packet buffers. The cost is that one token of several gets 503 at about 20 MiB instead of 28.
