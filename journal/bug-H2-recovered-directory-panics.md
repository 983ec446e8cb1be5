# H2: nodes panic in a loop after a lossy directory recovery

**Found by** two independent model testers, of replication and of operations.

## Symptom

Each new directory leader exited with `no entry found for key` (`directory_recovery_crashes_leader.py`, `recovered_directory_panics.py`).

## Cause

The surviving replica had missed the registration of a node that now led a region. The leader proposed the registration, and in the same call
looked up that node's failure domain. The panic preceded the commit, so it recurred.

## Fix

The directory ignores the led groups in a report until its sender is a member, so no part of placement sees an unknown leader. The choice of a
recovery's partners had the same lookup, and no longer needs every node in the view.

## Test

`recovery::release::a_recovered_directory_registers_the_leaders_that_it_has_forgotten` in `zinc-flux-cluster` panicked before the fix.

## Cost

Such a node's groups appear in `status` one report later. No format or protocol changes.
