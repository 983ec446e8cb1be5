# W20: large `get` results evicted one of the last 4,096 keys

**Found by** an independent model tester of trades.

**How it showed.** The retry of a purchase got 410 after 15 s, with 302 keys in the region (`recent_key_evicted_by_large_reads.py`).

**Cause.** Above 16 MiB, eviction ignored the minimum key count.

**Fix.** Eviction stops at the last 4,096 keys, also inside a 256 ms bucket that exceeds the target by itself. If the table is still too large,
results above 2 KiB lose their read values and keep the versions. A retry takes each value from the entry, because a version determines it.
Records of format 2 evict as before.

That left 410 for a read whose entry had since changed or left the region. The table now moves the values that its [last 4,096 keys](bug-N91-backdated-key-evicted.md)
have read to a store that has each distinct value once, up to 64 MiB. The entry remains the fallback beyond that.

**What remains.** The last 4,096 results can hold 1 GiB of distinct, incompressible values whose entries have changed. The manual limits a region's
keys to 128 MiB, and reads of the last 10 s may take half of that. Beyond the other half, one of three things must give:

| Option | Consequence |
|---|---|
| Retain them all | Up to 1 GiB per replica, snapshot and backup. Ordinary reads could exhaust a node's memory, and exceed what a restore accepts |
| Refuse further large reads | A program whose results average over 16 KiB would be refused permanently, at any rate |
| Answer 410, as now | The command still executes only once |

Returning the current value instead would be a wrong answer. No encoding avoids the choice: 128 MiB cannot distinguish all sets of 1 GiB of values.

**A failed attempt.** A prototype retained them all. The expected-failure test then got its original result. After 4,096 commands that each wrote and read
four values of just under 64 KiB, a region with 256 KiB of state had a snapshot of 1,070,130,388 bytes, which took 2.2 s to encode on a loaded machine.
That is 3.6 MB below the 1 GiB that a restore accepts per region, so a region with any more contents would have backups that cannot be restored. We discarded it.

**Test.** `large_reads_evict_none_of_the_last_keys_with_a_small_result` and `the_last_keys_outlast_a_burst_that_exceeds_the_limit_within_one_date`.
`a_large_read_among_the_last_keys_is_retained_after_its_entry_changes` and `the_last_keys_retain_distinct_read_values_up_to_the_limit_and_then_release_them`
cover the store. `the_last_keys_retain_read_values_of_any_total_size` is expected to fail. Three tests expected 410 for a read among the last 4,096:
two now add 5,000 later keys first, and one expects the original result. `a_backdated_key_is_as_young_as_its_command` expected one of 451 keys to
expire, which was this bug. It now adds 5,000 later keys, with its assertions unchanged.

**Cost.** The table can exceed its 16 MiB target by about 8 MiB, and the store adds up to 64 MiB to a region's memory and snapshots. Speed is unmeasured.
