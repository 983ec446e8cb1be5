# N183: a recovered region numbers its deliveries below their receipts

**Found by** an independent model tester of client histories, by reading the code.

**How it showed.** An account with an imported state version above the wall clock in microseconds enters a region, which then sends a
transfer. A lossy recovery discards both. Later transfers to the same region get 200 and vanish, until two complete audits have dropped the
receipt (`n183_recovered_region_drops_deliveries.py`). The audit names the units. By the code, a wrong clock in an earlier recovery makes such a version too.

**Cause.** A delivery's sequence number is the state version, and the skip after a recovery assumes that the clock exceeds every used one.

**Fix.** Receipts are kept per history, as [N366](bug-N366-receipt-covers-delivery-of-kept-tail.md) describes, so a discarded one covers no later leader's
delivery, and stays in place against a late batch. A receiver acknowledges only the numbers of the batch that it answers.

**Failed attempt.** A single receipt that covered no later epoch failed after a second recovery and after a restore, and let a late batch apply twice.
That rule still applies to deliveries from before the upgrade.

**Test.** `reused_numbers::recovered_region_delivers_after_losing_a_version_ahead_of_the_clock`, and the ledger's
`history::a_discarded_receipt_covers_no_delivery_after_a_second_recovery`, `history::a_late_batch_of_a_discarded_history_is_not_applied_again` and
`receipts::every_kept_delivery_arrives_once_in_random_histories`, which includes restores. Each fails without the fix.

**Cost.** That of N366. A probe reports no partly applied batch, and a new leader sends each unreleased batch once more.
