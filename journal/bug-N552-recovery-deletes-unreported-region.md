# N552: a recovery that discards nothing deletes a region that 0.2.0 added again after a restore

**Found by** an independent model tester of the fix of N512, on real processes.

**Symptom.** After the history of [N551](bug-N551-recovery-deletes-region-added-after-restore.md), the region was deleted although neither recovery discarded anything, in 5 of 5 runs.
If only the directory was recovered, it was deleted in 2 of 9. One change of a border after the upgrade prevented it in 4 of 4.

**Cause,** from reading. A restore by 0.2.0 starts the topology's version below the heir's step, so that step looks discarded until the first change after the upgrade.
A region that has not yet reported to the recovered directory counts as one without a leader.

**Open, without an attempt.** A fix would have to raise the version at the upgrade, and wait for the region's report.

**Test.** The unit test `unreported_region_that_format_2_added_after_a_restore_survives_a_recovery` is expected to fail.
