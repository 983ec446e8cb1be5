# N277: an outdated replica duplicated a removed region in an upgraded world

**Found by** an independent model tester of [N74](bug-N74-upgrade-deletes-added-region.md)'s second fix (`n277_outdated_replica_duplicates_removed_region.py`). That fix caused it.

**Symptom.** In a world from 0.2.0, a second lossy recovery of the directory discarded the addition and the removal of a region. A stopped node held a replica from before the removal.
A border was closed, and the node returned. `status` advised the region's recovery, after which its units existed twice. Audits balanced.

**Cause.** The directory did not believe the heir while a node was silent, because 0.2.0 may have used the ID twice. The border change then raised the
topology's version above the heir's step, which was the remaining evidence.

**Fix.** A finished check of the nodes shows that the topology has every addition of format 2. After one, an heir's report of an unlisted ID is enough.

**Test.** `recovery::tests::discarded_addition_and_removal_are_recorded_while_a_node_is_silent`. It calls the planner, because the cluster harness cannot write format 2.

**Cost.** None.

**What remains.** By reading, the bug persists if the surviving replica has no finished check, and either the recovery is not the first or the heir's nodes are silent until after the border change.
