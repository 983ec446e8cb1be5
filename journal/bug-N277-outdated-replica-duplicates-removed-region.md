# N277: an outdated replica duplicated a removed region in an upgraded world

**Found by** an independent model tester of [N74](bug-N74-upgrade-deletes-added-region.md)'s second fix (`n277_outdated_replica_duplicates_removed_region.py`). That fix caused it.

**Symptom.** In a world from 0.2.0, a second lossy recovery of the directory discarded the addition and the removal of a region. A stopped node held a replica from before the removal.
A border was closed, and the node returned. `status` advised the region's recovery, after which its units existed twice. Audits balanced.

**Cause.** The directory did not believe the heir while a node was silent, because 0.2.0 may have used the ID twice. The border change then raised the
topology's version above the heir's step, which was the remaining evidence.

**Fix.** A finished check of the nodes shows that the topology has every addition of format 2. After one, an heir's report of an unlisted ID is enough.

The duplicate remained if the surviving replica had missed the end of that check, or if the heir's own addition was discarded and its nodes were silent until after the border change.
An heir now also reports its last inheritance if format 3 has logged it. Format 2 cannot have added that ID again, so the report is enough for an unlisted or unverified region.

**Tests.** `recovery::tests::discarded_addition_and_removal_are_recorded_while_a_node_is_silent` calls the planner. `upgraded_worlds` sets the format in the directory's log.
Its two `last_removal_is_recorded_*` tests found the region's units twice without the second fix.

**Cost.** One field in a region's status, and so in the peer protocol. No stored format changes.

**Open.** Those two triggers still duplicate a region that 0.2.0 removed, or whose heir has inherited another one since. `earlier_removal_is_recorded_after_a_missed_node_check`
and `earlier_removal_is_recorded_if_its_heir_was_silent` are expected to fail. An heir stores the IDs of both formats in one set, so the second case needs a new stored field.
In the first, the reports equal those of a region that 0.2.0 added again, which must not be deleted. Believing every heir after a first recovery was rejected for the same reason:
0.2.0 could also reuse an ID after a restore, and the directory does not store that it was restored.
