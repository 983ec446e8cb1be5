# Peer connections

## Problem

A node needs one mutual-TLS connection per peer, opened on demand by either side. A closed connection starts elections,
so no routine event may look like one. After a long partition, TCP's retransmission backoff keeps a connection silent
for many seconds, while links must catch up within one.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Simultaneous connects | Only the lower ID dials; close the second connection; retire it | Retire it. A joining node must be able to dial, and a close would lose packets and start elections. The lower ID numbers the connections, both use the highest, and the other is read for 5 s more |
| Detecting silence | Periodic pings; `TCP_USER_TIMEOUT`; a ping in the next packet's write | The last: it needs no timer, and the old connection stays open until a new one works, so a paused peer does not lose a half-sent snapshot |
| Two processes with one ID | Newest wins; oldest wins; ping the older | Ping it. With the first they alternate forever; the second blocks a restart after a power loss |

The rejected options were reasoned about, not built.

## Recovery after a real partition

Both tests ran in network namespaces on a host with other load.

Three nodes, interface down for 1, 4, 8, 30 and 30 s: every node served linearizable reads of every region 130, 200,
267, 215 and 364 ms after it came back.

24 nodes of `exchange_only.toml` in two halves, with a router that dropped everything three times for 12 s:

| After a 400 ms connect timeout | `catch_up_ms` |
|---|---|
| Discard the queue, back off up to 250 ms, dial with the next packet | 435, 425, 469 |
| Keep the packets queued during the attempt, dial after 10-20 ms (chosen) | 359, 381, 412 |

The first variant took 2,258 ms on 200 separate machines. This test did not reproduce that, so the backoff is at most
a part of its cause.

## Mistakes

- `rcgen`'s default key is P-384, not P-256. Handshakes took 90% of the seeds' CPU when 1,000 nodes started.
- Probing for free ports and binding them later failed when two clusters were laid out at once. The probe now leaves each
  port in TIME_WAIT, which other probes cannot bind and nodes can.

## Idle connections exhausted the descriptors

The two listeners admitted 8,192 and 2,048 connections whatever the open file limit. Under a limit of 4,096, idle
connections took every descriptor, the log could not open its next segment, and the node stopped. The limits are now
shares of the open file limit: a half for HTTP and an eighth for peer handshakes. A host can still take the rest, so
a failed accept closes an unauthenticated connection, and the log extends its current segment while it cannot open another.

## Damaged packets

TLS protects the wire, but not the buffers at either end. Of 200 packets damaged before encryption, 124 stopped the
receiver, because a follower logs an entry without decoding it and must stop when it cannot apply a committed one.
Validating entries on receipt would decode each twice and still accept a changed amount. Each packet now ends with a
CRC-32, which is checked before any of its messages. A message that is wrong under a valid checksum is outside the
fault model; the `message` fuzz target found two panics for those, in the directory, which are now fatal errors.
