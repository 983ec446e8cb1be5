# N361: a recovery's survivor loses its disk before a second copy exists

**Found by** an independent model tester of N271's fix, by reading. Another reproduced it on real processes (`n361_survivor_loses_disk_before_second_copy.py`).

**Symptom.** A recovery restarts a group from node 0. Nodes 1 and 2 return with intact disks, and delete their replicas. Node 0 loses its disk before
either has stored the snapshot. No node then holds the group, although only one disk is lost and node 1 had every commit. Only a backup restores it.

**Cause.** A replaced replica was deleted as soon as its node learned of the recovery, which precedes the snapshot by a few syncs and the transfer.

**Fix.** A replica that a recovery's single-voter configuration excludes still ends at once and leaves its tombstone, but its log stays. No peer can read that
log, so it cannot fork a history. The new snapshot replaces it in one batch. A node that gets none asks the group's nodes with each report, and deletes the log once
a later configuration has several voters. If no better replica is reachable, `region recover` restarts the longest retained log above every known term.
That needs `--accept-data-loss` and the silent nodes declared stopped, because the first recovery may have grown and committed elsewhere.

Rejected: postponing the announcement, which lets the replaced voters form a quorum.

**Test.** `recovery::histories::a_recovered_group_survives_the_loss_of_the_survivors_disk_before_its_second_copy` failed before the fix.
`recovery::retained_logs` loses the disk in each step of the growth, and checks the refusals and the deletion. The replication crate's `retained_logs` covers compaction.

**Cost.** One snapshot per replaced replica, held in memory and rewritten by compaction until it is deleted. No record changes: a retained log is a log beside a
tombstone without a vote, which earlier builds delete. The peer protocol gains a request and a field.
