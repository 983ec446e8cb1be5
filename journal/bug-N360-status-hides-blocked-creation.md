# N360: `status` hides a group that blocks a creation

**Found by** an independent model tester of `restore`, with random kills and one emptied disk.

**Symptom.** A power loss during `init` or `restore` destroys one disk. Every repetition times out, and `status` only advises `init`
(`n360_blocked_creation_is_not_named.py`). `region recover all` releases the creation, but neither a message nor the manual said so.

**Cause.** A group whose voter is lost before its demotion waits for an operator, as in a running world. Until the world runs, the status gives every group the same cause.

**Fix.** Once the creation has begun, that cause also names the recovery.

**Test.** `creation::the_status_names_the_recovery_of_a_creation_that_lost_a_disk_in_a_power_loss` failed before the fix.

**Cost.** None.
