# Frames

Times are from `cargo bench -p zinc-flux-ledger`, on one core of a 32-vCPU EPYC host with other load.

## Problem

Transfers must arrive exactly once and in order, over a network that loses, repeats and reorders
messages, between leaders that change. Neither memory nor heal traffic may grow with a partition.

## Full against delta

| Six frames of a Zirconia tick | Bytes | Microseconds to transmit and receive, each run |
|---|---|---|
| Full counters | 2,980-3,184 | 22, 25, 31 |
| Difference from the previous frame | 1,100-1,128 | 17, 21, 24 |

Full frames also grow with the counters; these were at most 480 ticks old. Deltas are the default, and
`delta_frames = false` selects the other side.

The base is the last transmitted frame, not the last acknowledged one. The latter would need a history
of counter vectors at both ends. The price is one round trip and one full frame after a loss.

## Retransmission

A timer that resent the payload would fill a dead connection's buffers, with up to 1 MiB of parcels
each time. It sends a probe instead: a header with the latest sequence number. A receiver that lacks
that number asks for a full frame. In the tests, a heal takes three messages after 130 and after 1,000
ticks of backlog, and their total size differs by at most 4 bytes.

The timer expects the acknowledgement after the longer of the two tick periods. No healthy link
retransmits, for any pair of 60, 8.6, 1 and 0.1 Hz. If that period exceeds 1.1 s, one probe confirms
the delivery, so that a lost frame does not cost a 10-second tick.

## Rate matching

Every frame states its sender's period and the time to its next tick. A faster neighbor holds its frames
until about 25 ms before that tick.

| Sender | Receiver | Sends in 30 s | Frames, probes included |
|---|---|---|---|
| 60 Hz | 1 Hz | 1,800 | 90 |
| 60 Hz | 0.1 Hz | 1,800 | 18 |
| 1 Hz | 0.1 Hz | 30 | 9 |

These counts are from virtual time, in which no receiver's tick left a send unapplied.

A host that ticks a 0.1 Hz region in a loop would postpone its predicted tick forever. A region that
ticks early therefore states no prediction, and a new prediction never postpones a held frame.

## Duplicates

The target is 10 million rejected frames per second on one core. The benchmark cycles over 726 links.

| Header | Millions per second, each run |
|---|---|
| postcard | 3.1, 4.0, 4.9 |
| Hand-packed, length-prefixed integers | 12.0, 13.3, 14.0 |

I had estimated 20 ns for postcard's header. It was half of the 200 ns per frame.

## Reconciliation

The first version failed when the sender had been rolled back past a `quantity add`, because the
receiver had more lanes. The random rollback test found it. Letting the sender learn the registry from
any full frame was not enough, since such a frame need not arrive before the operator acts. The
receiver's state now carries its registry.

The checksum includes a digest of all parcels. A count would accept a rolled-back sender that has sent
as many parcels again, for other accounts.
