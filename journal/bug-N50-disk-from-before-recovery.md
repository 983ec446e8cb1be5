# N50: a disk from before a lossless recovery forks the region

**Found by** an independent model tester of clients' histories. 0.2.0 has it too.

**Symptom.** A recovery continued from one of two voters. Later, that survivor started from an earlier disk, and the lost voter returned for
the first time, both cut off from the new replicas. They served an outdated balance and acknowledged a command, which was erased after the
partition (`disk_from_before_recovery_forks_region.py`).

**Cause.** Neither disk holds a trace of the recovery, so the two rejoin through each other.

**Fix.** None; this stays open. They have the same disks and messages as two voters that restart while every other node is down, which must
serve. Requiring a third node would stop those groups. Emptying the lost voter's data directory before it returns prevents the fork, as the manual now says.

The partition only lengthens the fork. Without one, a second tester read the outdated balance in 3 of 10 runs, before a new replica
reached the two. The argument above does not cover that case, but waiting for other nodes would only narrow it.

**Test.** `recovery::histories::a_disk_from_before_a_recovery_does_not_serve_with_the_excluded_voter` is expected to fail.

**Cost.** None.
