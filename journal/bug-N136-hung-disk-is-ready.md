# N136: a node with a hung disk is ready once its replicas are replaced

**Found by** an independent model tester of recovery and health. It is a regression of the fix of N30.

## Symptom

30 s after one disk of five began to hang, `status` listed no problem and the node's `/readyz` answered 200 (`n136_hung_disk_disappears_from_status.py`).

## Cause

Readiness followed only from the node's replicas, and the directory now replaces those.

## Fix

A sync that has hung for 10 s is a blocker by itself, and the first cause that `/readyz` names.

## Test

`health::disks::a_hung_disk_is_not_ready_after_its_replicas_are_replaced` failed before the fix.

## Cost

None.
