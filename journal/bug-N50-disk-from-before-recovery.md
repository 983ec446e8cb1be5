# N50: a disk from before a lossless recovery forks the region

**Found by** an independent model tester of clients' histories. 0.2.0 has it too.

**Symptom.** A recovery continued from one of two voters. Later, that survivor started from an earlier disk, and the lost voter returned for
the first time, both cut off from the new replicas. They served an outdated balance and acknowledged a command, which was erased after the
partition (`disk_from_before_recovery_forks_region.py`).

**Cause.** Neither disk holds a trace of the recovery, so the two rejoin through each other.

**Open in a partition.** They have the same disks and messages as two voters that restart while every other node is down, which must
serve. No fix is possible, by these two executions. In both, node 2 is demoted, nodes 1 and 0 stop in turn, and both start again while no other node reaches them.
In the first, node 0 meanwhile ran a recovery and commits, and then returned to its earlier disk. In the second, nothing else happened. Node 1 ran in neither, and the old disk
undoes every write of node 0, so no protocol can make their inputs differ. The manual promises that two of three replicas serve in the second, without an operator, and then they also serve in the
first. The only other choices are to stop every group whose two voters restart together, or to refuse the lossless recovery from one voter. Emptying the lost voter's data directory before it returns prevents the fork.

**Fix without a partition.** A second tester read the outdated balance in 3 of 10 runs without one, before a new replica reached the two
(`disk_from_before_recovery_serves_without_partition.py`). Voters that have all restarted, and of which one could have been recovered alone, now ask every node that they have
been connected to, and wait 0.5 s. A new replica that answers deletes theirs. The wait is a timeout, so a slower answer counts as a partition. So does a history that has
left both nodes, for nodes that neither disk knows.

**Test.** `recovery::histories::a_disk_from_before_a_recovery_does_not_serve_with_the_excluded_voter` is expected to fail.
`a_disk_from_before_a_recovery_does_not_serve_while_a_new_replica_is_reachable` failed before the fix.

**Cost.** A group resumes 0.5 s later if both of two voters restart together, or all voters during their change. A peer message gains a field.

**Closed in 0.4.0.** No group restarts from one voter under its world ID. `salvage::schedules::histories` runs the schedules.
