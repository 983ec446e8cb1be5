# N100: a recovery from an abandoned voter discards commits and calls that lossless

**Found by** an independent model tester of recovery, by reading `Survey::new`. We reproduced it in the cluster harness, not on real processes.

## Symptom

A lossy recovery leaves node 0 as the only voter, and it stops. Nodes 1 and 2 return, are released, commit a command and stop before
they have demoted node 0. With nodes 0 and 1 running, `region recover` succeeded without `--accept-data-loss`, and the balance fell from 11 to 1.

## Cause

The survey preferred the stranded voter if the other replica had lost its quorum. That proves only that this replica cannot
continue alone, not that its log holds no commit from after the lossy recovery.

## Fix

The stranded voter remains the survivor, but the nodes of the other history count as unverified, so the recovery needs
`--accept-data-loss`. Terms cannot tell the two cases apart: the abandoned replicas continue without a forced term.

## Test

`recovery::histories::an_abandoned_voter_does_not_discard_what_was_committed_before_its_demotion` failed before the fix.

## Cost

Repeating a lossy recovery needs `--accept-data-loss` again if a replica that it gave up has returned with its disk. No format changes.
