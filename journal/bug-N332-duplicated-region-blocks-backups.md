# N332: A region that 0.2.0 duplicated blocks backups after the upgrade

**Found by** an independent model tester of the operator's tools, in the code. `n332_duplicated_initial_region_blocks_backups.py` showed it.

**Symptom.** On 0.2.0, [N17](bug-N17-repeated-removal-duplicates-region.md) raised `initial` from 20,000 to 24,000, and later audits balanced. After the
upgrade, every audit, `backup` and `export` exited 1. `link reconcile-deliveries`, which the audit recommends, logged nothing.

**Cause.** The upgraded directory takes its baseline from the oldest complete audit that it retains, which is up to 72 hours old. The violation is
correct, but `list_lost_totals` covered only a sum below the baseline.

**Fix.** A reconciliation whose audit finds an excess proposes `RaiseInitialTotals`, which raises a quantity's baseline only if it still has the
value that the audit used. The baseline never decreases, so a repetition changes nothing. The command line, the response and the leader's log name
the excess. A cut that begins before a recovered directory has heard from every region raises nothing, because it may count a removed region twice.

Taking the baseline from a later audit was rejected, because it would hide the units. Logging them as a source would have to lower `initial` in
several regions without a common commit, and the audit treats any such decrease as a violation.

**Test.** `audits_fail_after_a_duplication_of_initial_units_until_it_is_reconciled`, `repeated_or_outdated_raise_of_initial_totals_changes_nothing`
and `reconciliation_covers_lost_and_duplicated_initial_regions`.

**Cost.** One appended directory command in format 3, and the field `duplicated_initial_totals` in the response. The units appear under no reason, so
the ledger shows the excess only while it retains the failed audits. A lossy recovery of the directory may discard the command; audits then fail again.
