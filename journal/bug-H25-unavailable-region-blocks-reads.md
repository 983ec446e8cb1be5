# H25: Readers of an unavailable region made reads of healthy ones fail

**Found by:** an independent model tester of the clients.

**Symptom:** With 40 readers polling a region without a quorum, most reads of cells and feeds of a healthy region got 503
(`unavailable_region_blocks_reads_of_others.py`).

**Cause:** A read with a large result held one of the node's 32 permits for its whole 5 s timeout.

**Fix:** Once half of the permits are taken, a read first waits, without a permit, for an empty linearizable read of its
region. Maps have their own permits. A limit per region was rejected, because one outage blocks many regions. Reads that hold
a permit at the moment of the failure still keep it until their timeout, once.

**Test:** `http::limits::readers_of_an_unavailable_region_do_not_block_reads_of_another`.

**Cost:** One more round trip per large read while 16 others are in flight on the node; unmeasured. Maps can take another 64
MiB.
