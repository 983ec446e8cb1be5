# N175: a second lossless recovery erases commands after an unannounced commit

**Found by** an independent model tester of N155's fix. 0.2.0 has it too.

**Symptom.** The leader commits the end of a promotion, cannot announce it, and crashes. The recovery's survivor is cut off. The leader returns,
the other voter restarts, and a second recovery reports no loss. Commands that then get 200 are erased, in 8 of 8 runs. No disk is damaged.

**Cause.** The restarted voter learns the commit, so `may_have_missed_restart` finds no joint configuration, and the release needs no declaration.

**Open.** We have not attempted a fix.

**Test.** `.ci/known-bugs N175` is expected to fail.
