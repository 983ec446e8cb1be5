# N332: A region that 0.2.0 duplicated blocks backups after the upgrade (open)

**Found by** an independent model tester of the operator's tools, in the code. `n332_duplicated_initial_region_blocks_backups.py` shows it.

**Symptom.** On 0.2.0, [N17](bug-N17-repeated-removal-duplicates-region.md) raised `initial` from 20,000 to 24,000, and later audits balanced. After the
upgrade, every audit, `backup` and `export` exits 1. `link reconcile-deliveries`, which the audit recommends, logs nothing.

**Cause.** The upgraded directory takes its baseline from the oldest complete audit that it retains, which is up to 72 hours old. The violation is
correct, but `list_lost_totals` covers only a sum below the baseline.

**Why it is open.** Two fixes were considered, and neither was built. Taking the baseline from a later audit would hide the duplicated units. Logging them
as a source needs a new record that lowers `initial`. The reconciling region may have less `initial` than the surplus, and the audit treats any decrease as a
violation. That change of the format and of the audit was too large to review before the release.

**Workaround.** If `initial` has grown between two audits of 0.2.0, take a backup with 0.2.0 and restore it instead of upgrading in place.
`restore --dry-run` accepts such a backup. After an upgrade in place, no backup can be taken.

**Test.** `reconciliation_covers_lost_and_duplicated_initial_regions`, expected to fail.
