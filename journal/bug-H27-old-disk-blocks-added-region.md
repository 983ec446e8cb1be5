# H27: an old disk and another restart block each region that is newer than the disk

**Found by** an independent model tester of client histories.

## Symptom

Node A returns on a disk from before a region's addition, and node B restarts before A's voter is demoted. All three nodes run, but the region waits for
`region recover all` (`old_disk_blocks_added_region.py`).

## Cause

A has no replica of that region, as if its disk were empty. B's rejoin needs the state of A's voter, and a missing replica never counts as an empty log.

## Fix

None; this stays open by choice, because a fix is possible. A's disk is provably the one faulty disk, so within the fault model B could rejoin through C alone. If B's disk
were old or truncated too, that would discard what only A and B had committed. It would also replace A's voter, whose current disk may still exist, as after mounting the wrong
volume. Today the group stops, and the operator can first look for that disk. `region recover all` takes the same step on request.

## Test

`known_limits::group_resumes_after_a_restart_beside_a_node_without_its_replica` in `zinc-flux-replication` is expected to fail.

## Cost

None.
