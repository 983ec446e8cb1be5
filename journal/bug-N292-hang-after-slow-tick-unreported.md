# N292: a hang directly after a slow tick was never reported or counted

**Found by** an independent model tester of the trade fixes, in the code; a cluster test confirmed it. The fix of [N260](bug-N260-slow-ticks-never-commit.md) caused it.

**How it showed.** The node logged no error and did not raise `failed_ticks`. Once other hosts were ready, the region could hang all three, although two hangs
must pause it.

**Cause.** A hang was recorded only at `open_tick_timeout`, where a tick that may still commit is exempt.

**Fix.** The leader records the hang when the tick exceeds twice the previous one's duration. A tick that is handed over before then remains uncounted,
because it may have been merely slow.

**Test.** `a_hang_after_slow_ticks_counts_toward_the_pause`.

**Cost.** A discarded slow tick whose repetition takes over twice as long pauses the region, as two hangs do.
