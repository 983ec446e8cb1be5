# H17: one of two voters cannot rejoin from a disk with an earlier replica

**Found by** an independent model tester of replication.

## Symptom

The region stayed stopped although the other voter kept running (`obsolete_replica_blocks_restoration.py`).

## Cause

The request to restore the voter found the obsolete replica, and did nothing. That replica asked only its former voters, which had left the group.

## Fix

The request's committed configuration first deletes the obsolete replica. A rejoin also asks the demoted node for a newer configuration when that node is no
longer a learner, because it can be the only one that knows.

## Test

`old_disks` in `zinc-flux-replication`: `survivor_of_two_voters_restores_the_other_over_an_obsolete_replica` and
`obsolete_voter_of_two_learns_of_its_removal_from_the_demoted_node` failed before the fix.

## Cost

At most one more query per attempt of a rejoin.
