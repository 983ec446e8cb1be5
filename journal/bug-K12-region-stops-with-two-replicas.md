# K12: a region stops although two of its three replicas run

**Found by** a model review of the manual, whose fault model contradicted the README.

## Symptom

1. A replica restarts before the third, which has failed, is demoted.
2. The demoted replica returns after one of the two voters has failed.

The group waits for the failed replica or for `region recover all`.

## Cause

Serving would break another promise in an execution that looks the same to the running replicas.

1. A restarts, B runs, and C is silent. In one execution, A and C committed an entry that B lacks, and A returned on an old disk. In another, that entry never
   existed. A and B have the same disks and messages in both, and the first has only one faulty disk. Serving loses the entry in the first. B's having led does
   not help: A and C may have elected another leader, and excluding that needs a clock. B could know only by acknowledging every commit, and its own failure would
   then stop the group.
2. A and B are the voters, B is silent, and C returns. Suppose that A alone replaces B with C, and both commit. A then loses its disk, and C is cut off. B was only
   partitioned. It sees exactly what it sees if A lost its disk without that change, when it must restore A. A and B then serve without those commits.

## Fix

None; this stays open. Both arguments hold as long as a group tolerates one old disk, and either of two voters can restore the other. They do not cover a planned
restart, which `node check-restart` refuses until the demotion is complete.

## Test

`known_limits` in `zinc-flux-replication` has one test per case, each expected to fail.

## Cost

None.
