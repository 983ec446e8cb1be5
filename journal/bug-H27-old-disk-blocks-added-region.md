# H27: an old disk and another restart block each region that is newer than the disk

**Found by** an independent model tester of client histories.

## Symptom

Node A returns on a disk from before a region's addition, and node B restarts before A's voter is demoted. All three nodes run, but the region waits for
`region recover all` (`old_disk_blocks_added_region.py`).

## Cause

A has no replica of that region, as if its disk were empty. B's rejoin needs the state of A's voter, and a missing replica never counts as an empty log.

## Fix in 0.3.0

None. We first held that A's disk is provably the one faulty disk, so that B could rejoin through C alone. That is wrong. Let C pause while the group moves to B, D and E.
A, which is no longer a member, gets a new disk. B then starts from an old disk, the group's only faulty one, while D and E are cut off. B and C see what they
see in H27, and would serve the old history. D and E may have joined after both lost contact, so asking all known nodes does not help.

With a working directory, a survey of every member could tell the two apart within the fault model. That is `region recover all`. We do not run it unasked: if B's disk
were old or truncated too, it would discard what only A and B had committed, and A's current disk may still exist, as after mounting the wrong volume.

## Fix in 0.4.0

The survey now runs unasked, and the directory names the nodes that it must reach; see [`release.md`](release.md).

## Test

`release::` in `zinc-flux-cluster` has both executions: `every_group_resumes_after_all_nodes_restart_and_one_disk_is_emptied`, and
`old_disk_and_a_stale_voter_are_not_released_while_later_voters_are_silent`.

## Cost

If B's disk is old while A's is emptied, the group used to block, and now loses what only they had committed. Those are two faulty disks.
