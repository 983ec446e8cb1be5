# N73: backups omitted a blocked region whose addition was discarded

**Found by** an independent model tester of backups and upgrades (`backup_omits_blocked_discarded_region.py`).

**Symptom.** Two lost nodes held replicas of the directory and of a new region. After the directory's lossy recovery, `backup` exited 0
without that region, and `status` did not name it.

**Cause.** The fix of [N16](bug-N16-recovery-hides-added-region.md) learned of a discarded addition only from the region's leader.

**Fix.** A replica without a leader reports its region's shape too. The directory lists the region, which is then blocked until it is
recovered. A first attempt reported lagging and unhealthy replicas instead, but a follower whose leader is lost is neither.

**Test.** `discarded_addition_without_a_quorum_blocks_backups_until_its_recovery`.

**Cost.** During a failover, a node's report has the borders of its leaderless regions that have taken part in a topology change; unmeasured.
A region that has no running replica stays unknown; `discarded_addition_without_a_running_replica_blocks_backups` is expected to fail.
