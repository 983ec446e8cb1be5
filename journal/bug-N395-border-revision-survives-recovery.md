# N395: a border's revision survived a lossy recovery

**Found by** an independent model tester of the fix of [N341](bug-N341-revision-survives-recovery.md) (`n395_late_link_reconciliation_follows_recovery.py`).

**Symptom.** A dry run showed 1,000 duplicated units, and no attempt to log them arrived. After a lossy recovery of the other region one did, and
logged 2,000 units.

**Cause.** The revision consisted of the generations of both ends, which only a reconciliation increments.

**Fix.** It also contains each region's count of lossy recoveries, which its leader derives from its term.

Each write of a reconciliation requires that count too, so one that is running during a recovery stops.

**Test.** `reconciliation::a_lossy_recovery_of_either_end_outdates_the_revision` and the unit test
`lossy_recovery_refuses_the_steps_of_a_running_reconciliation`.

**Cost.** One more field in a request and a reply of the peer protocol. Nothing stored changes.
