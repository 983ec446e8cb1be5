# N157: one start with a clock after the year 2255 makes `export` fail permanently

**Found by** an independent model tester of restores, in the code, and reproduced by another.

**Symptom.** After one such start of a one-node world, each new state version exceeded 2^53 (`future_clock_blocks_export.py`).

**Cause.** A skip of versions took the wall clock in microseconds, without a limit.

**Fix.** A clock after the year 2112 counts as wrong, like one that is behind. The leader logs the result, so no record replays differently.

A restore derives the topology's version from the clock too. The directory refuses it under such a clock, and it can be repeated afterwards.

**Tests.** `history::a_clock_that_is_centuries_ahead_keeps_numbers_below_2_to_the_53` and
`topology::restores::restore_is_refused_until_a_clock_that_is_centuries_ahead_is_corrected` failed before their fixes.

**Cost.** None.
