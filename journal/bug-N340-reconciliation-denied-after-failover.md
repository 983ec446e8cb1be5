# N340: `link reconcile-deliveries` denied its own repair after a failover

**Found by** an independent model tester of the fix of [N287](bug-N287-late-reconciliation-hides-later-loss.md) (`n340_reconciliation_denied_after_failover.py`).

**Symptom.** The directory's leader logged a sink and crashed before its response reached the operator's node. That node answered 409
`revision_changed`, which means no effect. The command printed "No delivery was duplicated or lost" and exited with 0.

**Cause.** The node resends a request to the next leader, whose revision differs. [N286](bug-N286-reconcile-denies-its-repair.md) covered only
the client's own retries.

**Fix.** A resent reconciliation with an outdated revision gets 503. The client then repeats the dry run, and either repairs or reports an unknown outcome.

**Test.** `trades::reconciliation::a_reconciliation_that_is_resent_to_the_next_leader_has_an_unknown_outcome`.

**Cost.** A request that was only redirected to a new leader gets 503 too.
