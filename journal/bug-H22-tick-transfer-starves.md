# H22: HTTP transfers starve a transfer inside a slow region's ticks

**Found by** an independent model tester of the host interfaces (`tick_transfer_starves.py`).

**Symptom.** `AccountUnresolved` in 30 of 30 ticks.

**Cause.** Ticks and requests shared one map of search results, and each request cleared its accounts' entries.

**Fix.** Ticks keep their results by command key, apart from those of requests. See [W7](bug-W7-tick-uses-stale-absence.md).

**Test.** `registry::requests_do_not_discard_the_search_result_of_a_tick_command`.

**Cost.** None beyond W7's.
