# W25: a group with one voter is reported as serving

**Found by** an independent model tester of operations.

## Symptom

After a recovery without a partner, every command got 503 while `status` showed `serving`. After one node joined, the registry kept one voter
(`single_voter_reported_as_serving.py`).

## Cause

The status asked only for a leader. A shard moved only to a replica set whose three nodes were all usable.

## Fix

Such a group is `blocked`, with the remedy of starting or adding a node, and counts in `cluster_blocked_regions`. A shard with one voter also
moves to a set with two usable nodes.

## Test

`recovery::histories::groups_with_one_voter_are_blocked_until_one_node_joins` in `zinc-flux-cluster` failed before the fix.

## Cost

None.
