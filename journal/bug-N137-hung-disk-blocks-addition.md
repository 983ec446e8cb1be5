# N137: a hung disk blocks the addition of regions

**Found by** an independent model tester of recovery and health.

## Symptom

While one disk of three hung, `region add` waited for "its replicas are being created" without end. With that node killed, it completed
(`n137_hung_disk_blocks_region_addition.py`).

## Cause

Each attempt omitted only unreachable nodes. The hung node became the creator, or a learner that never caught up and so delayed the promotion of the other.

## Fix

A node with a hung disk is not usable for new regions and registry shards, and a new region starts without it, as without a dead node.

## Test

`health::disks::a_region_is_added_beside_a_hung_disk` failed before the fix.

## Cost

The addition still waits for the first 10 s of the hang, and for its next attempt. No format changes.
