# K18: a late acceptance took the terms of a second offer with the same ID

**Found by** the model-written list of promises; the manual warned of it.

**How it showed.** A seller cancels offer 9, and makes it again at a higher price. The buyer's acceptance of the first pays the second price.

**Cause.** An acceptance names only the seller and the ID, and the seller's account dropped the ID at the settlement.

**Fix.** Since 0.4.0, an acceptance names the offer's complete terms, with the value of each offered entry, and other terms refuse it. That
breaks the callers of 0.3.0, which the changelog says. In return the IDs below are gone: a settled offer leaves no state, and an ID is free again at once.
A nonce would have been shorter, but a caller that reads it just before it accepts gains nothing, while terms are what the player saw. The old operation keeps
its encoding as `AcceptOfferWithoutTerms`, so old feeds decode and a retry from before the upgrade gets its original result. The three effects replay as no-ops.

**Test.** `a_late_acceptance_does_not_take_the_terms_of_a_second_offer_with_its_id` and `an_acceptance_is_refused_if_any_term_differs`. The simulator's traders
reuse four IDs, and the promise check races each acceptance with one that names other terms.

## The partial fix of 0.3.0

The account retains the IDs of its last 16,384 settled offers for 10 minutes, and the last 64 permanently. Older IDs move to
[up to 1,024 exact ranges](bug-N290-recent-offer-id-reused.md). Those expired after 10 minutes at first, and now never do, so a seller that counts its
offers can reuse no ID, and any other none of its first 1,088. Reuse gets `offer_exists`, so a
caller that reuses IDs learns it at its first attempt. The IDs travel with the account. Three appended effects write them, and `Offers` has a third
encoding beside the two of format 2. An export dropped them at first, and now has them in two optional fields of the `account` record.

**What remained.** An ID can recur once the account has dropped it beyond 1,024 ranges, or after a closure.

No fix with bounded state keeps the released programs working. Suppose that the world has at most b bits. There are more than 2^b sets of n random
64-bit IDs once n is about b / 32 (for b up to 2^37, and at a greater n beyond), so two sets A and B of settled IDs leave the same state. Take an ID x that is only in A, and let the seller offer x
and the buyer accept x.

- After B, x is new. The manual permits this program, so both commands must succeed.
- After A, the same two commands are a reuse and a late acceptance. The state and the requests are equal, so both succeed again.

The argument holds wherever the IDs are stored, and for any summary of them. It also covers closures, with n accounts that each settle one
offer and close. It does not exclude unbounded state, and it says nothing about IDs that compress. For arbitrary IDs, these options remain:

| Option | Why not |
|---|---|
| Retain every ID | An exact set grows by about 8 bytes per offer without bound, in each snapshot and carry |
| Merged ranges, a Bloom filter, or the greatest evicted ID | Any bounded superset refuses new IDs. The last was built, and caused [N127](bug-N127-busy-seller-refused.md) |
| Require the offer's nonce or terms in the acceptance | It breaks every released caller |
| Permit them in the acceptance | It protects only a caller that is rewritten. That caller can as well give each offer a new ID, which is as safe and works today |
| Compare the date of the acceptance's key | It dates the click, not the read of the terms |

**A failed attempt.** A prototype required the nonce only where it is needed. It flagged an offer whose ID the account may have dropped, and refused an
acceptance of it without a nonce. It stopped the late acceptance, and refused none of 5,000 sales with increasing IDs. With random IDs, which the manual
permits, it refused 2,271 of 5,000, from the 1,165th on. Such a shop would fail long after the upgrade, so we discarded it before it had an operation that names the nonce.

**Cost.** Each retained ID adds up to 16 bytes to snapshots and carries, and does not count against the region's state bytes. A seller with sparse IDs keeps up to
20 KiB of them permanently. Old IDs are evicted only by the account's next offer. Speed is unmeasured.
An export with such IDs is refused by the import of 0.2.0.
