# N92: account creations starve while each node is isolated in turn

**Found by** a model tester of failure detection: 6 and 12 of about 2,800 commands waited up to 19 s, without any failover.

**Cause.** Reproduced in virtual time, with three nodes and 100 ms syncs. If the response to a claim was lost, its retransmission found
its own grant, revoked it and claimed again. Periodic losses hit each such claim.

**Partial fix.** The shard's node caches a response with a grant, up to 1 KiB, and repeats it. That equals a delayed response.

| Isolation of each node | Slowest creation before, by direction of the rotation | After |
|---|---|---|
| 500 ms | 26.5 s; 31.1 s | 26.6 s; 30.4 s |
| 700 ms | 14.2 s; 29.8 s | 3.4 s; 19.9 s |
| 1,000 ms | 11.6 s; 11.7 s | 11.6 s; 11.6 s |

**Open.** Most of the delay remains, and ends with the fault. The two leaders reach each other a third of the time, and retransmissions have no
jitter, so they may miss every such window; that is unconfirmed.

**Test.** `registry::lost_packets`, whose rotating test is expected to fail.

**Cost.** Grants share the cache of 1,024 responses.
