# W10: a rebuild takes a moving account for a duplicate

**Found by** an independent model tester of clients' histories, and by one of trades (`moving_account_reported_as_duplicate.py`,
`closed_id_unusable_after_registry_rebuild.py`).

**Symptom.** `status` named false duplicates. Each later closure of such an ID rebuilt the shard and blocked the ID for up to 20
s.

**Cause.** Two scans that listed an ID in the same two regions confirmed a duplicate, although scans are no cuts. The shard
remembered such an ID permanently, and also one that was closed while it was a suspect.

**Fix.** Each replica notes, in memory, the version at which an account arrived. A duplicate is confirmed only if two copies have
stayed since the previous scan.

The shard forgets an ID after a scan that shows every copy to be closed: no holder, no parcel, no new forwarding record and no
report during the scan. Forgetting it with one holder left was rejected, because a delayed report of the other copy's closure
would remove the live entry.

**Test.** `registry::account_that_moves_during_consecutive_scans_is_no_duplicate`,
`account_that_moved_during_a_scan_frees_its_id_before_its_records_are_reported` and
`duplicate_is_forgotten_only_after_a_scan_without_evidence_of_a_copy`.

**Cost.** One hash table entry per arrived or created account and replica; unmeasured. An account that is closed while it is a
suspect still causes a rebuild, and its ID can get 503 until the next scan, about a second later.
