# N271: a crash just after a recovery deletes every replica

**Found by** an independent model tester of `region recover`, with random kills and recoveries on real processes. 0.2.0 has it too.

**Symptom.** A recovery restarts a group, another of its nodes probes the survivor, and the survivor crashes before its next sync. With all nodes running and
no disk damaged, no node then holds the region (`n271_crash_after_recovery_deletes_region.py`, every run). Only a backup restores it.

**Cause.** The survivor announced its new configuration as committed before that was on its disk. Each other replica deleted itself, and kept the configuration
in its tombstone. The survivor returned with its previous replica, learned of that configuration, and deleted the last copy.

**Fix.** A configuration of one voter is announced only after the node's sync. Its growth already waited for that.

**Test.** `recovery::histories::a_recovery_that_is_lost_before_its_sync_deletes_no_replica` failed before the fix.

**Cost.** The replaced replicas are deleted one sync later. No format or protocol changes.
