# N551: a recovery deleted a region that 0.2.0 had added again after a restore

**Found by** an independent model tester of the fix of [N512](bug-N512-recovered-region-outlives-removal-of-format-2.md), on real processes.

**Symptom.** 0.2.0 added and removed region 3, and a lossy recovery of the directory discarded both changes. It then restored a backup, and added region 3 again. After the
upgrade, that region and the directory each had a lossy recovery, and the latter discarded a step of the first heir. Region 3 was deleted with its acknowledged commands in 4 of 4 runs,
and the audit balanced.

**Cause.** `has_unrecorded_removal` assumed that no ID was used twice before the first recovery, but a restore resets the count of recoveries.

**Fix.** An heir reports which of its inheritances may precede a restore. For those, its discarded step is no evidence against a region that has executed a step, as every added one has.

| The heir | Inheritances that may precede a restore |
|---|---|
| Has skipped numbers after a restore or a lossy recovery | All |
| Has only taken over a skipped state version from another region | All but its last |
| Neither | None |

**Tests.** `upgraded_worlds::recovered_region_with_an_id_from_before_a_restore_survives_a_recovery` runs the whole history, and fails without the fix.
`discarded_removal_of_a_region_with_an_id_from_before_a_restore_is_recorded` covers the opposite case, and `inheritance_is_undated_only_if_a_restore_can_have_followed_it` the table.

**Cost.** One field in a region's status. If 0.2.0 did remove the region into such an heir, an outdated replica that has executed a step is now kept, and its recovery duplicates the region.
That widens the open case of [N277](bug-N277-outdated-replica-duplicates-removed-region.md).

| Attempt | Result |
|---|---|
| Date an inheritance by its retained keys and the directory's `restored_heirs` | Built and discarded. 0.2.0 restores a backup of topology version 0, as in this history, without that list |
| Raise the topology's version at the upgrade | Not built. It misses a discarded step, and a recovery that 0.2.0 has made |
