# N73: backups omitted a blocked region whose addition was discarded

**Found by** an independent model tester of backups and upgrades (`backup_omits_blocked_discarded_region.py`).

**Symptom.** Two lost nodes held replicas of the directory and of a new region. After the directory's lossy recovery, `backup` exited 0
without that region, and `status` did not name it.

**Cause.** The fix of [N16](bug-N16-recovery-hides-added-region.md) learned of a discarded addition only from the region's leader.

**Fix.** A replica without a leader reports its region's shape too. The directory lists the region, which is then blocked until it is
recovered. A first attempt reported lagging and unhealthy replicas instead, but a follower whose leader is lost is neither.

That left a region without a running replica unknown, because the directory waited only 2.5 s for silent nodes
(`backup_omits_silent_discarded_region.py`). It now waits until every member
has listed its replicas, or is removed. Its own lost nodes are exempt: the recovery has given up their disks, and a cluster of three could
otherwise take no backup until both were replaced. Reading the regions from the nodes' discarded views was rejected, because a region whose
replicas are all lost would block backups without a remedy.

That left the nodes whose registration was discarded too. A node now stores the members that a recovered directory's view omits, and reports them.
The directory registers them again, and so waits for them.

**Tests.** `discarded_addition_on_silent_nodes_with_discarded_registrations_blocks_backups`, `discarded_addition_without_a_quorum_blocks_backups_until_its_recovery`, `discarded_addition_without_a_running_replica_blocks_backups`,
`silent_node_blocks_backups_and_additions_until_it_returns_or_is_removed` and `lost_nodes_of_the_directory_block_no_backup`.

**Cost.** After a lossy recovery of the directory, backups, exports, and additions and removals of regions get 503 while any other member is silent;
`status` names it. That also applies once after the upgrade of a world that has had such a recovery. In such worlds, a report has one more set of
region IDs; unmeasured. Three directory commands and one snapshot field in format 3.
A forgotten node that is lost needs `node remove` like any other member.

**Open.** If only the directory's lost nodes have seen the region's nodes join, and those are silent, backups omit the region until one returns, and an addition
that takes its ID meanwhile deletes it. `discarded_addition_that_no_other_node_has_seen_blocks_backups` is expected to fail. Every reachable disk then equals that of a cluster
which those nodes never joined, so no rule in the nodes can wait for them. A plain audit has only the known regions, also while the directory waits for a node.

**Closed in 0.4.0.** The directory is never continued without its quorum. A salvage needs `--accept-data-loss`, and names the directory and the unread nodes. `salvage::schedules::topology::lost_addition_on_silent_nodes_is_named` runs the schedules.
