# N135: a recovery between two only voters discards commits and calls that lossless

**Found by** an independent model tester of recovery and health, as a sibling of N100.

## Symptom

A lossy recovery leaves node 0 as the only voter, and it stops. Nodes 1 and 2 return, are released and commit a command. Node 2 fails, a
lossless recovery leaves node 1 as the only voter, and it restarts as node 0 returns. `region recover` reported that no committed entry
is lost, and the balance fell from 11 to 1 (`n135_two_stranded_voters_lose_commands.py`).

## Cause

The survey compared the longest log of the stranded voters only with replicas that are not stranded.

## Fix

If the survivor is stranded and its log has seen a lossy recovery, every other stranded voter counts as unverified, so the recovery needs
`--accept-data-loss`. Without a lossy recovery, only one history can have committed.

## Test

`recovery::histories::an_abandoned_voter_does_not_discard_the_log_of_another_only_voter` failed before the fix.

## Cost

After any lossy recovery of a group, two of its only voters need `--accept-data-loss`, or one of them stopped, even if their commits are the same. No format changes.
