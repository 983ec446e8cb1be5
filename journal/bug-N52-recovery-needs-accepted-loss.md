# N52: a recovery needs an accepted loss although no disk is old

**Found by** the simulator: seed 3010111 at `a065a68`, the only failure among the seeds 3,000,000 to 3,011,999.

**Symptom.** The leader is lost. The other voter restarts with a log that ends at 23, and the demoted replica's ends at 27. `region recover` refuses
without `--accept-data-loss`, so the simulated operator never releases the group. No data is lost.

**Cause.** The fix of N51 cannot tell that voter from an old disk, and may not restart the demoted replica without a loss. The bug that it fixed was worse.

**Open.** We have not attempted a fix. A candidate is to invalidate the voter durably before the demoted replica restarts from the longest log.

**Test.** None; the seed replays only at that commit.
