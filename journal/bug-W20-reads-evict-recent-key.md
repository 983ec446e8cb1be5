# W20: large `get` results evicted one of the last 4,096 keys

**Found by** an independent model tester of trades.

**How it showed.** The retry of a purchase got 410 after 15 s, with 302 keys in the region (`recent_key_evicted_by_large_reads.py`).

**Cause.** Above 16 MiB, eviction ignored the minimum key count.

**Fix.** Eviction stops at the last 4,096 keys. If the table is still too large, it drops only results above 2 KiB, which only `get` produces.
Records of format 2 evict as before.

The fix is partial: a retry of such a large read itself still gets 410. Retaining 4,096 of them would take up to 1 GiB per replica and snapshot.
A group of over 8,000 keys that are dated within 256 ms and exceed the table's target by themselves is also still evicted whole.

**Test.** `large_reads_evict_none_of_the_last_keys_with_a_small_result`. `a_backdated_key_is_as_young_as_its_command` expected one of 451 keys to
expire, which was this bug. It now adds 5,000 later keys, with its assertions unchanged.

**Cost.** The table can exceed its 16 MiB target by about 8 MiB.
