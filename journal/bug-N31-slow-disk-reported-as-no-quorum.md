# N31: `status` reports serving groups as blocked

**Found by** an independent model tester of recovery and health.

## Symptom

With one node down and another's syncs at 1.5 s, every command got 200, but `status` said "no quorum" and advised `region recover`
(`slow_disk_reported_as_no_quorum.py`).

## Cause

The fix of H7 widened `lagging_groups` from "cannot vote" to "is unhealthy", and the status derived the quorum from it.

## Fix

A report lists both sets. The leader, the state and the cause use `Observations::can_vote`, and the count of healthy replicas uses
`is_healthy`. That alone would call a group with a hung disk and a lost node serving, so a node whose sync has hung for 10 s cannot
vote either, and the cause names its disk.

## Test

`health::disks::a_group_with_a_slow_disk_and_a_lost_node_is_serving` and `a_group_with_a_hung_disk_and_a_lost_node_is_blocked` failed before the fix.

## Cost

Two fields in the node report. For the first 10 s of a hang beside a lost node, the group is `serving` with one healthy replica.
