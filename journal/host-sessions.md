# The connections of remote hosts

## Problem

A lease needs its packets in order and without gaps. The peer transport drops packets at a full queue, replaces silent connections and hides some closes.

## Choice

`transport/sessions/` is a second table over the same `MessageStream`, `Connection` and `Resolver`, with its own lock. An embedded node has none. A mode flag
in the peer transport would have touched each of its phases.

Hosts dial the peer port. I had planned ALPN, but the first control message tells the two apart without a second TLS configuration. A storage node then
makes client certificates optional, and a peer's hello still needs one.

Cores identify a session by a number that they reuse, such as a node ID. The driver maps it to a token that is never reused, so a packet that was queued for a
closed connection cannot enter the next.

## Wake-ups

`zinc-flux up zirconia.toml` with the planet's physics and no commands, on six pinned cores of a loaded host. One run of 10 s each:

| | Tick threads, cores | Host I/O threads, cores | Their wake-ups/s | Node I/O threads, cores | Their wake-ups/s |
|---|---|---|---|---|---|
| 30 embedded nodes | 2.60 | | | 0.87 | 6,550 |
| 30 hosts, 6 storage nodes | 2.38 | 0.30 | 4,800 | 0.98 | 2,770 |

A tick thread writes its own batch, and storage sends several regions' input in one packet. The profile of the storage tier is flat, and no function of the sessions
is among its top 28.

**Not built:** leaving a busy host's sockets unread until its next frame, as peers do with frames. It could save at most the 0.30 cores, of which decoding the input would
remain. Sessions also carry commands, which would wait up to the polling interval.
