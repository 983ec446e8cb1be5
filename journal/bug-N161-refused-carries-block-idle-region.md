# N161: Failed carries blocked every carry of an idle region

**Found by** two independent model testers of the fix for N90, which caused it. No release has it.

**How it showed.** Without the directory, 200 commands each carried a large account and named a missing region, and got 503. A region at
0.01 Hz then answered every carry with 503, until it logged something else (`refused_carries_block_idle_region.py`).

**Cause.** Those commands counted against the record's limit of refused carries, but logged nothing. Only sealing a record reset the count.

**Fix.** Each flush of the open record resets it, also if the record is empty.

**Test.** `parcels::refused_carries_that_log_nothing_defer_no_later_batch`.

**Cost.** None.
