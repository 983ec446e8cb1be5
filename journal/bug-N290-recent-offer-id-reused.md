# N290: a busy seller could reuse an offer ID within seconds

**Found by** an independent model tester of the trade fixes. The second fix of [N127](bug-N127-busy-seller-refused.md) caused it.

**How it showed.** On three processes, a seller with the IDs 0 to 16,639 offered ID 0 again at a higher price, and a late acceptance paid it. The build before
that fix refused the reuse, and a test and a script checked that. Neither asserted the refusal of an unused ID, so both were right.

**Cause.** The fix dropped the greatest evicted ID, because that bound also refused unused IDs, and retained nothing in its place.

**Fix.** The account retains its evicted IDs as exact ranges, so a counter takes one range at any rate and no unused ID is refused. An appended effect evicts.

**What remains.** Beyond 1,024 ranges, the lowest are dropped. A seller with sparse IDs, such as timestamps, and over 17,408 settlements in 10 minutes can thus
reuse one early. That is [K18](bug-K18-reused-offer-id.md), whose proof covers such IDs.

**Test.** `increasing_ids_have_no_limit_and_an_evicted_id_stays_refused` and `evicted_ranges_are_exact_and_bounded_and_survive_a_rollback`.
`an_unused_id_is_never_refused_and_the_last_ids_always_are` expected the reuse of an evicted ID to succeed, and now expects its refusal.

**Cost.** Up to 20 KiB per account in snapshots and carries. Speed is unmeasured.
