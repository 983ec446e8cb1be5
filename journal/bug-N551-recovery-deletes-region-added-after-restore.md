# N551: a recovery deletes a region that 0.2.0 added again after a restore

**Found by** an independent model tester of the fix of [N512](bug-N512-recovered-region-outlives-removal-of-format-2.md), on real processes.

**Symptom.** 0.2.0 added and removed region 3, and a lossy recovery of the directory discarded both changes. It then restored a backup, and added region 3 again. After the
upgrade, that region and the directory each had a lossy recovery, and the latter discarded a step of the first heir. Region 3 was deleted with its acknowledged commands in 4 of 4 runs,
and the audit balanced. `a7164cab` does the same; the code just before N512's fix does not.

**Cause.** `has_unrecorded_removal` assumes that no ID was used twice before the first recovery, but a restore resets the count of recoveries.

**Open.** Without that rule, N512 duplicates a region, and 0.2.0 has recorded no seal that tells the two cases apart. We kept the rule, because this history needs a further
lossy recovery, a restore and a reused ID. We tried no other fix.

**Test.** The unit test `recovered_region_that_format_2_added_after_a_restore_survives_a_recovery` is expected to fail.
