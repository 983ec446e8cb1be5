# K20: an offer that a lossy recovery lost kept its account from closing

**Found by** the model-written list of promises; the runbook stated it.

**How it showed.** The offer stayed in `made_offers`, `close_account` got `account_not_empty`, and a cancellation repeated without end.

**Cause.** Only the recipient's region settles an offer, and it had lost the offer or its outcome.

**Fix.** A timeout cannot tell a lost offer from one behind a partition, and would give that two outcomes. A balanced cut can. Once no surplus is left,
`link reconcile-deliveries` takes a backup, and ends each offer of which that has neither the assets nor an outcome, with the notice `offer_lost`.
It omits the offers of duplicate accounts until those are merged.

**Test.** `a_lost_offer_ends_once_and_its_account_can_then_close`, and `an_offer_is_not_lost_in_transit_or_at_its_recipient_or_while_its_refund_returns`.
`reconcile_deliveries_ends_a_lost_offer_and_no_other` runs the command line after a lossy recovery of real processes.

**Cost.** The command downloads a backup to the temporary directory. The API has one more `admin` request and one more notice event.
