# N761: one token's large reads block every `get` of a region

**Found by** an independent tester, on real processes. Partly fixed.

**Symptom.** About 1,100 `get` operations of 60 KB fill the 64 MiB of read values that a region retains for 10 s. Further commands with a `get` then get
503 `overloaded` for that long. The limit is the region's, so it applies to every token. With 30,000 such commands in flight for 10 s, the client needed 31 s to end them,
and 23,586 stayed unknown. Most of those then got 410, because later keys had been evicted while they waited.

**Cause.** Credits count a `get` without the size of its value, and the key table has no shares. Its refusal is a 503, so the clients cannot shed
the command, although it has not run.

**Fix.** A leader counts the read values of each caller for 15 to 30 s. Above 64 MiB it refuses only a caller that has as many bytes as remain below 128 MiB. The counts are not logged, so no
record replays differently, and after a failover the first caller can take another 32 MiB.

**What remains.** The flooding token itself still gets 503. Retaining each distinct value once would end that for a working set below 64 MiB, but it changes the key table's
encoding, its eviction and the payload of a removal. Every `get` would still put its value in three logs, so 500,000 reads of 1 KiB per second would need 1.5 GB/s. Read streams are the way to that rate.

**Test.** `each_further_caller_may_read_half_of_the_space_that_remains`.
