# N361: a recovery's survivor loses its disk before a second copy exists

**Found by** an independent model tester of N271's fix, by reading. Another reproduced it on real processes (`n361_survivor_loses_disk_before_second_copy.py`).

**Symptom.** A recovery restarts a group from node 0. Nodes 1 and 2 return with intact disks, and delete their replicas. Node 0 loses its disk before
either has stored the snapshot. No node then holds the group, although only one disk is lost and node 1 had every commit. Only a backup restores it.

**Cause.** A replaced replica is deleted as soon as its node learns of the recovery, which precedes the snapshot by a few syncs and the transfer.

**Open, without an attempt in code.** Postponing the announcement lets the replaced voters form a quorum, and does not help the node that receives the snapshot:
its log holds one replica per group, so it deletes the previous one first. A fix must store a replaced replica that cannot vote beside the new one until that has
its snapshot, and let a recovery use it. That changes the stored format.

**Test.** `recovery::histories::a_recovered_group_survives_the_loss_of_the_survivors_disk_before_its_second_copy` is expected to fail.
