# H19: a merge of two copies with one offer blocked the link

**Found by** an independent model tester of operations.

**How it showed.** After `account merge`, no account crossed that link, and a second merge reported success (`merge_with_offer_blocks_link.py`).

**Cause.** The receiver refused a parcel whose offer the resident copy also held. A search took the resident copy for the arrived parcel.

**Fix.** The merge keeps the offer with the later nonce, and returns the other's assets like a transfer. A settlement would have removed the
offering account's record of an offer that is still open. No stored record holds a refused arrival, so all replay as before.
A trace reports a pending parcel before a resident account. The command refuses while a copy is in transit, or if a sum would overflow.

**Test.** `a_merge_returns_the_second_copy_of_an_offer`, `a_copy_that_does_not_fit_is_reported_as_in_transit` and `balances_that_overflow_are_refused`.

**Cost.** None outside merges.
