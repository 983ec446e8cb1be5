# N341: the revision of deliveries survived a lossy recovery

**Found by** an independent model tester of the fix of [N287](bug-N287-late-reconciliation-hides-later-loss.md) (`n341_late_reconciliation_follows_recovery.py`).

**Symptom.** A dry run showed a loss of 10 units, and no attempt to log it arrived. After a second lossy recovery one did, and logged 20 units.

**Cause.** A region's recovery bypasses the directory, so it did not change the directory's revision.

**Fix.** The directory's leader changes its revision when a region's leader first reports a lossy recovery. Each region also sends its count of
recoveries with its cut report, and a reconciliation logs nothing if one exceeds what the directory knew when it accepted the request. Binding the
revision to the amounts was rejected, because units in transit change them from one audit to the next.

**Test.** `trades::reconciliation::a_lossy_recovery_of_a_region_outdates_the_revision` and
`a_reconciliation_that_overlaps_a_recovery_does_not_log_its_loss`.

**Cost.** One lookup per reported group and one number per cut report; unmeasured. A new directory leader changes its revision once per node that leads a
recovered region.
