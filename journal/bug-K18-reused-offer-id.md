# K18: a late acceptance took the terms of a second offer with the same ID

**Found by** the model-written list of promises; the manual warned of it.

**How it showed.** A seller cancels offer 9, and makes it again at a higher price. The buyer's acceptance of the first pays the second price.

**Cause.** An acceptance names only the seller and the ID, and the seller's account dropped the ID at the settlement.

**Fix.** The account retains the ID of each settled offer for 10 minutes, and the last 64 permanently. Reuse gets `offer_exists`, so a
caller that reuses IDs learns it at its first attempt. At 16,384 recent IDs, new offers are refused, so no flood of offers evicts an ID early.
The IDs travel with the account. Two appended effects write them, and `Offers` has a third encoding beside the two of format 2.

**What remains.** An ID can recur after both 10 minutes and 64 later offers, after a closure, or after an export. No complete fix keeps
today's callers working:

| Option | Why not |
|---|---|
| Retain every ID | IDs are arbitrary 64-bit numbers, so an exact set grows by about 8 bytes per offer without bound |
| Merge IDs into ranges, or use a Bloom filter | Any bounded superset eventually refuses most new random IDs, which the manual permits |
| The acceptance names a nonce or the terms | It protects no existing caller, and requiring it breaks all |
| Compare the date of the acceptance's key | It dates the click, not the read of the terms |

**Test.** `the_id_of_a_settled_offer_is_refused_in_any_region_after_a_failover` and `an_account_refuses_new_offers_instead_of_dropping_a_recent_id`.
`an_id_is_refused_after_any_time_and_any_number_of_offers` is expected to fail. The C test `test_trade` reused an ID, against the manual; its cancelled offer now has its own.

**Cost.** With random IDs, one account can sustain 27 offers per second; increasing IDs have no limit (N127). Each retained ID adds up to 16 bytes to snapshots and carries, and does not count against the
region's state bytes. Old IDs are dropped only by the account's next offer. Speed is unmeasured.
