# N127: a busy seller's offers were refused

**Found by** an independent model tester of the fix of K18, which caused it.

**How it showed.** An account that never reused an ID got `limit_exceeded` after 16,384 sales, for up to 10 minutes (`n127_busy_seller_is_refused.py`).

**Cause.** The account refused every new offer instead of evicting a recent ID.

**Fix.** It evicts the oldest IDs and retains the greatest of them. Only an offer with an ID up to that one is refused, so no recent ID can recur.

**What remains.** A seller with random IDs still has the limit. Lifting it takes unbounded memory, or permits the reuse of a recent ID.

**Test.** `increasing_ids_have_no_limit_and_an_evicted_id_stays_refused`. `an_account_refuses_new_offers_instead_of_dropping_a_recent_id` shows the remaining
limit; its IDs now decrease, and its assertions are the same.

**Cost.** Up to 11 bytes per account that has settled an offer.
