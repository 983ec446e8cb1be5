# N761: one token's large reads block every `get` of a region

**Found by** an independent tester, on real processes. Open.

**Symptom.** About 1,100 `get` operations of 60 KB fill the 64 MiB of read values that a region retains for 10 s. Further commands with a `get` then get
503 `overloaded` for that long. The limit is the region's, so it applies to every token. With 30,000 such commands in flight for 10 s, the client needed 31 s to end them,
and 23,586 stayed unknown. Most of those then got 410, because later keys had been evicted while they waited.

**Cause.** Credits count a `get` without the size of its value, and the key table has no shares. Its refusal is a 503, so the clients cannot shed
the command, although it has not run.

**Test.** None.
