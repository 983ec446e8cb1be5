# N291: a backdated key from before the upgrade expired among the last 4,096

**Found by** an independent model tester of the trade fixes. It was the remainder of [N91](bug-N91-backdated-key-evicted.md).

**How it showed.** Clients whose clocks differ by seconds sent commands to 0.1.0 or 0.2.0. After the upgrade and 2,560 further commands with large reads,
some of the last 4,096 keys got 410. No command executed twice.

**Cause.** The earlier formats store the order of keys only within a date bucket. The table estimated the rest from the time of each bucket's latest insertion.

**Fix.** Any key from before the upgrade may be among the last 4,096, so the table evicts none until 4,096 later keys exist. Until then those keys do not count
against its limits, or a table that was full would never accept the later ones. An appended event starts this, so earlier records replay unchanged. Ordering
by the rows' ticks was rejected, because all keys of a paused region have one tick.

On three processes that 0.2.0 had filled, 1,115 of 1,536 retries got 410 before the fix, and none after it.

**Test.** `a_backdated_key_from_before_the_upgrade_is_retained_among_the_last_keys` and
`a_full_table_from_before_the_upgrade_accepts_reads_and_retains_its_last_keys_until_they_are_displaced`.

**Cost.** One event and one table variant in format 3. For its first 4,096 commands after the upgrade, a region keeps its whole table, and can hold up to twice
the limits of keys and read values. If that table is above its target, the region logs one small record per second meanwhile.
