# L6: a backup holds an ID twice

**Found by** an independent model tester of backups, and by one of clients' histories (`backup_holds_recreated_account_twice.py`,
`backup_holds_duplicate_account.py`).

**Symptom.** An ID that was closed in one region and created in another during a cut was in both snapshots. The restored world
served both copies.

**Cause.** Closure, report, grant and creation form a causal path between regions, and it carried no cut marker.

**Fix.** All four paths of a closure carry a marker: the periodic report, a search, a scan and a region's removal. The shard logs
the greatest before the closure, keeps it across resets and returns it with each grant. The region logs it before it uses the
grant, paced like any other marker.

**Test.** The two `registry::cut_excludes_a_creation_*` tests. The seeded
`cut_with_independently_delayed_markers_holds_each_id_once` also fails without the fix.

**Cost.** Up to one shard log entry per audit, and a marker in four peer messages. A creation waits while its region's snapshot is
postponed. Unmeasured.
