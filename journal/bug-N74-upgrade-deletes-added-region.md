# N74: the upgrade deleted a region whose ID 0.2.0 had used twice

**Found by** an independent model tester of backups and upgrades (`upgrade_deletes_readded_region.py`).

**Symptom.** 0.2.0 ran the steps of [N72](bug-N72-recovery-deletes-added-region.md), and the new region served. The upgrade deleted it.

**Cause.** The heir of the first region still named the ID. The directory took that for a discarded removal, and a cut's list of regions
omitted the ID too.

**Fix.** In a world of format 2, an heir's report of an ID removes the listed region only with further evidence:

| The region | Evidence |
|---|---|
| Has no replica | Every member has listed its replicas, so nothing is deleted |
| Is sealed | The reporter is its heir, and has reached that removal's last phase |
| Is unsealed, or has no leader | Its steps precede a [recorded seal](bug-N390-second-recovery-deletes-added-region.md) for that heir |
| Has no leader, or has had a lossy recovery | Alternatively, the heir has executed a step that the directory lacks, and no earlier recovery or [restore](bug-N551-recovery-deletes-region-added-after-restore.md) can have freed the ID |

A cut lists every region that reports unsealed. A first fix asked only whether a change followed the latest recovery, so a further recovery deleted the region
(`further_recovery_deletes_readded_region.py`). A second took a discarded step of the heir as evidence against a region that had had a lossy recovery itself, and deleted that.

**Tests.** In `recovery::tests`, `region_that_format_2_may_have_added_again_is_not_removed`, `region_that_format_2_added_again_survives_a_further_recovery`,
`recovered_region_that_format_2_added_again_survives_a_discarded_step_of_the_first_heir` and `discarded_removal_is_recorded_in_a_world_of_format_2`. They call the planner, because the cluster harness cannot write format 2.
Also `cut_includes_an_unsealed_region_with_an_inherited_id`.

**Cost.** Two fields in a region's status. A region that 0.2.0 removed has no recorded seal, so its outdated replica is [kept](bug-N277-outdated-replica-duplicates-removed-region.md).
