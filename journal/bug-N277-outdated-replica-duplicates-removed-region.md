# N277: an outdated replica duplicated a removed region in an upgraded world

**Found by** an independent model tester of [N74](bug-N74-upgrade-deletes-added-region.md)'s second fix (`n277_outdated_replica_duplicates_removed_region.py`). That fix caused it.

**Symptom.** In a world from 0.2.0, a second lossy recovery of the directory discarded the addition and the removal of a region. A stopped node held a replica from before the removal.
A border was closed, and the node returned. `status` advised the region's recovery, after which its units existed twice. Audits balanced.

**Cause.** The directory did not believe the heir while a node was silent, because 0.2.0 may have used the ID twice. The border change then raised the
topology's version above the heir's step, which was the remaining evidence.

**Fix.** The nodes' [records of the seal](bug-N278-removal-delivers-outdated-payload.md) are evidence that no later change hides. The directory deletes a replica whose steps
precede such a record, and `region recover` seals one that the directory still lists.

Two earlier fixes believed the heir's report of an unlisted ID after any finished check of the nodes, or if it was the heir's last inheritance. They missed earlier
inheritances, and assumed that format 3 reuses no ID, which [it can](bug-N390-second-recovery-deletes-added-region.md). Both are gone.

**Tests.** `upgraded_worlds` sets the format in the directory's log. Its `earlier_removal_is_recorded_*` tests of format 2 found the region's units twice without the records.

**Cost.** That of N390.

**Open.** A removal that 0.2.0 executed has no record. If a lossy recovery discards it in a world that has had another one, an outdated replica is listed, and its recovery duplicates the region.
`outdated_replica_of_a_region_that_format_2_removed_is_deleted` is expected to fail. Format 2 stores neither when a region was added nor when an heir inherited an ID,
so the reports equal those of a region that 0.2.0 added again, which must not be deleted.

The same holds after the first recovery if a restore may have followed the inheritance, and the replica has executed a step. Deleting it was tried, and was
[N551](bug-N551-recovery-deletes-region-added-after-restore.md). `removal_of_a_recovered_region_with_a_step_is_recorded_after_a_restore` is expected to fail.

**Closed in 0.4.0.** No outdated replica is recovered any more, and a salvage drops one whose ID an heir lists. `salvage::schedules::topology::outdated_replica_of_a_removed_region_is_no_second_copy` runs the schedules with a removal of this release. An heir of format 2 lists only its recent inheritances; a salvage that keeps an earlier region for that reason names it as at risk.
