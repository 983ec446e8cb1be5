# N552: a recovery that discarded nothing deleted a region that 0.2.0 had added again after a restore

**Found by** an independent model tester of the fix of N512, on real processes.

**Symptom.** After the history of [N551](bug-N551-recovery-deletes-region-added-after-restore.md), the region was deleted although neither recovery discarded anything, in 5 of 5 runs.
If only the directory was recovered, it was deleted in 2 of 9. If 0.2.0 had made that recovery, the upgrade deleted it.

**Cause.** A restore by 0.2.0 starts the topology's version below the heir's step, so that step looked discarded until the first change after the upgrade.
A region that had not yet reported to the recovered directory counted as one without a leader.

**Fix and cost.** Those of N551. The heir's step is no evidence after a restore, whenever the region reports.

**Tests.** `upgraded_worlds::silent_region_with_an_id_from_before_a_restore_survives_a_recovery` and the unit test
`unreported_region_that_format_2_added_after_a_restore_survives_a_recovery` fail without the fix.
