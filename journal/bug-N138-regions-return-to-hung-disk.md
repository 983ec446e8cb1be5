# N138: balancing places regions on a hung disk

**Found by** an independent model tester of recovery and health. It is a regression of the fix of N30.

## Symptom

After the directory had replaced the replicas of a hung disk, it placed regions on that node again (`n138_regions_return_to_hung_disk.py`).
The restart check of their other nodes fails during each such move.

## Cause

A node refuses leadership if a partner's disk is faster. Without replicas it has no partner, so it was eligible, and the least loaded.

## Fix

A node with a hung disk is never eligible.

## Test

`health::disks::balancing_returns_no_region_to_a_hung_disk` failed before the fix.

## Cost

None.
