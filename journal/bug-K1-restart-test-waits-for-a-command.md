# K1: the rolling-restart test waited 60 s for a command

**Found by:** continuous integration, once.

**Symptom:** `failures::world_survives_crash_shutdown_wipe_and_full_restart` timed out in `mine_in_each_region`.

**Cause:** Most likely H1: the test stops a node as soon as all are ready, and readiness passed before a promotion was
complete. That sequence stops regions for good in a deterministic test, and within 25 restarts of real processes. The test
itself did not fail again: 120 runs on `5a29039` passed under load, even with restarts delayed by 150 to 400 ms to provoke
demotions.

**Fix:** That of `bug-H1`. The test is unchanged.

**Test:** `health::a_restarted_node_is_ready_only_once_it_can_replace_another`.

**Cost:** See `bug-H1`.
