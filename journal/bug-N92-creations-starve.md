# N92: account creations starve while each node is isolated in turn

**Found by** a model tester of failure detection: 6 and 12 of about 2,800 commands waited up to 19 s, without any failover.

**Cause.** Reproduced in virtual time, with three nodes and 100 ms syncs. If the response to a claim was lost, its retransmission found
its own grant, revoked it and claimed again. Periodic losses hit each such claim.

**First fix.** The shard's node caches a response with a grant, up to 1 KiB, and repeats it. That equals a delayed response.

| Isolation of each node | Slowest creation before, by direction of the rotation | After |
|---|---|---|
| 500 ms | 26.5 s; 31.1 s | 26.6 s; 30.4 s |
| 700 ms | 14.2 s; 29.8 s | 3.4 s; 19.9 s |
| 1,000 ms | 11.6 s; 11.7 s | 11.6 s; 11.6 s |

**Second fix.** The two leaders reach each other a third of the time, and retransmissions 800 ms apart missed those intervals repeatedly. A search now
repeats its request to a shard every 200 ms. Over 14 rotations of 400 to 1,000 ms, in virtual time:

| Variant | Slowest creation | Rotations above 15 s |
|---|---|---|
| Before | 28.6 s | 3 |
| No limit of one request to a silent shard | 24.4 s | 1 |
| All of a search's requests at most 330 ms apart | 11.2 s | 0 |
| At most 200 ms apart | 10.9 s | 0 |

Only the requests to shards changed, because thousands to one silent region can be pending.

**Test.** `registry::lost_packets`.

**Cost.** Grants share the cache of 1,024 responses. A slow or silent shard receives up to four times as many copies of a request.
