# N157: one start with a clock after the year 2255 makes `export` fail permanently

**Found by** an independent model tester of restores, in the code, and reproduced by another.

**Symptom.** After one such start of a one-node world, each new state version exceeded 2^53 (`future_clock_blocks_export.py`).

**Cause.** A skip of versions took the wall clock in microseconds, without a limit.

**Fix.** A clock after the year 2112 counts as wrong, like one that is behind. The leader logs the result, so no record replays differently.

**What remains.** Read in the code: a restore under such a clock still raises the topology's version above 2^53.

**Test.** `history::a_clock_that_is_centuries_ahead_keeps_numbers_below_2_to_the_53` failed before the fix.

**Cost.** None.
