# H27: an old disk and another restart block each region that is newer than the disk

**Found by** an independent model tester of client histories.

## Symptom

Node A returns on a disk from before a region's addition, and node B restarts before A's voter is demoted. All three nodes run, but the region waits for
`region recover all` (`old_disk_blocks_added_region.py`).

## Cause

A has no replica of that region, as if its disk were empty. B's rejoin needs the state of A's voter, and a missing replica never counts as an empty log.

## Fix

None. We first held that A's disk is provably the one faulty disk, so that B could rejoin through C alone. That is wrong. Let C pause while the group moves to B, D and E.
A, which is no longer a member, gets a new disk. B then starts from an old disk, the group's only faulty one, while D and E are cut off. B and C see what they
see in H27, and would serve the old history. D and E may have joined after both lost contact, so asking all known nodes does not help.

With a working directory, a survey of every member could tell the two apart within the fault model. That is `region recover all`. We do not run it unasked: if B's disk
were old or truncated too, it would discard what only A and B had committed, and A's current disk may still exist, as after mounting the wrong volume.

## Test

`known_limits::group_resumes_after_a_restart_beside_a_node_without_its_replica` in `zinc-flux-replication` is expected to fail.
`old_disks::old_disk_and_a_paused_former_voter_do_not_serve_beside_an_emptied_former_voter` runs the execution that must not serve.

## Cost

None.
