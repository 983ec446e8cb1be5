# N286: `link reconcile` denied its own repair

**Found by** an independent model tester of the fixes of administrative requests (`n286_reconcile_denies_its_own_repair.py`).

**Symptom.** The command logged a source of 1,000 units, lost the response, printed "No link is halted" and exited with 0.

**Cause.** The retry got `revision_changed`, and the client returned the next dry run's report, which has `is_applied: false` and no discrepancy.
Before repairs had revisions, the retry itself gave that report.

**Fix.** After an attempt that may have executed, such a dry run gives an unknown outcome. `zinc-flux sources` shows what was logged.

**Test.** `reconciliation_with_a_lost_response_does_not_report_an_intact_border`.

**Cost.** None.
