# N183: a recovered region numbers its deliveries below their receipts

**Found by** an independent model tester of client histories, by reading the code.

**How it showed.** An account with an imported state version above the wall clock in microseconds enters a region, which then sends a
transfer. A lossy recovery discards both. Later transfers to the same region get 200 and vanish, until two complete audits have dropped the
receipt (`n183_recovered_region_drops_deliveries.py`). The audit names the units. By the code, a wrong clock in an earlier recovery makes such a version too.

**Cause.** A delivery's sequence number is the state version, and the skip after a recovery assumes that the clock exceeds every used one.

**Fix.** A receipt holds the greatest epoch that it has applied, so it no longer covers a delivery of a later epoch, which a recovered
region's deliveries have. A receiver acknowledges only the numbers of the batch that it answers, and a batch or probe names its predecessor with
the epoch. Otherwise the discarded receipt would release the new deliveries.

**Test.** `reused_numbers::recovered_region_delivers_after_losing_a_version_ahead_of_the_clock`, which fails without the fix.

**Cost.** One more integer per batch in the peer protocol; no stored format changes. A probe no longer reports a partly applied batch, and a new
leader sends each unreleased batch once more. Speed is unmeasured.

**Not covered.** A delivery soon after an earlier lossy recovery of the sender leaves the greatest epoch in its receipt permanently, so the bug remains
on that stream (the ledger's `history::a_discarded_receipt_covers_no_delivery_after_a_second_recovery` is expected to fail). By the code, a restore, which resets
all epochs, also exposes a discarded receipt that the backup still holds.

The fix lowers a receipt that was ahead of the clock. A batch of the discarded history that arrives only after that is applied again, and raises the
receipt above the later deliveries (`history::a_late_batch_of_a_discarded_history_is_not_applied_again` is expected to fail).
Real processes did not show it: the recovery took 9 s, and a silent connection is closed after 1 s.
