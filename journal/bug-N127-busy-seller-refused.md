# N127: a busy seller's offers were refused

**Found by** an independent model tester of the fix of K18, which caused it.

**How it showed.** An account that never reused an ID got `limit_exceeded` after 16,384 sales, for up to 10 minutes (`n127_busy_seller_is_refused.py`).

**Cause.** The account refused every new offer instead of evicting a recent ID.

**Fix.** It evicts the oldest IDs, and refuses only an ID that it has exactly. The first fix also refused every ID up to the greatest evicted one. That
still limited a seller with random IDs to 27 offers per second, although the manual of 0.2.0 permits them. No bounded summary of the evicted IDs avoids
that; [K18](bug-K18-reused-offer-id.md) has the proof.

A merge of duplicate accounts appends one copy's IDs to the other's, out of time order. That could reset the greatest evicted ID early, which no longer
exists, and could expire an ID that was among the last 64 by time. The leader now expires an ID only if the last 64 in the queue are no older. Sorting
in the merge would have changed how stored arrivals replay, so eviction beyond 16,384 IDs still starts with the resident copy's.

**Test.** `an_unused_id_is_never_refused_and_the_last_ids_always_are`, and `older_ids_of_a_merged_copy_do_not_expire_the_last_ids`. The first replaces a
test that asserted the refusal of an unused ID; `ids_outlast_the_retention_time` has its other assertions. The fix also removed a test that was
right, which hid [N290](bug-N290-recent-offer-id-reused.md).

**Cost.** An account that settles over 16,384 offers within 10 minutes detects the reuse of earlier IDs only within 1,024 ranges of consecutive IDs.
