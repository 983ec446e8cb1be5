# H4: no recovery releases a group that was interrupted in a promotion

**Found by** an independent model tester of operations.

## Symptom

The dry run reported no loss, and the real run called the running survivor unreachable, with or without `--accept-data-loss`
(`recovery_impossible_after_interrupted_promotion.py`).

## Cause

The plan checked only the committed, joint configuration, and so always chose the lossless restart. The survivor also checked the last
configuration in its log, in which the lost nodes were a quorum, and refused. The coordinator counted that refusal as silence.

## Fix

Both use `Quorums`, which holds both configurations. A refusal now reaches the operator.

The script also counts a group that one `status` shows as `electing`, so it can report a leadership transfer of a released group.

## Test

`recovery::release` in `zinc-flux-cluster`: `releases_a_group_in_every_step_of_a_promotion` and
`releases_a_running_survivor_whose_log_ends_a_promotion` failed before the fix.

## Cost

The probe's response changes in the peer protocol.
