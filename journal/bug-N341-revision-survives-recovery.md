# N341: the revision of deliveries survived a lossy recovery

**Found by** an independent model tester of the fix of [N287](bug-N287-late-reconciliation-hides-later-loss.md) (`n341_late_reconciliation_follows_recovery.py`).

**Symptom.** A dry run showed a loss of 10 units, and no attempt to log it arrived. After a second lossy recovery one did, and logged 20 units.

**Cause.** A region's recovery bypasses the directory, so it did not change the directory's revision.

**Fix.** The directory's leader changes its revision when a region's leader first reports a lossy recovery.

**What remains.** A reconciliation that the directory accepts before that report can log the recovery's loss. A new leader reports promptly, but an audit
waits up to 5 s for a region. An exact check needs each region's count of recoveries in its cut; that was not built. Binding the revision to the
amounts was rejected, because units in transit change them from one audit to the next.

**Test.** `trades::reconciliation::a_lossy_recovery_of_a_region_outdates_the_revision`. `a_reconciliation_that_overlaps_a_recovery_does_not_log_its_loss`
is expected to fail.

**Cost.** One lookup per reported group; unmeasured. A new directory leader changes its revision once per node that leads a recovered region.
