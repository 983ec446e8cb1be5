# N396: an interrupted `link reconcile` omitted what it had logged

**Found by** an independent model tester of the fix of [N286](bug-N286-reconcile-denies-its-repair.md) (`n396_interrupted_link_reconciliation_omits_amounts.py`).

**Symptom.** The coordinating node crashed after the sender had logged a source of 1,000 units. The command resumed the link through another node,
printed an empty table of discrepancies and exited with 0.

**Cause.** The client returned the report of its last attempt, which lists only the remainder.

**Fix.** It still completes the repair. If an earlier attempt may have executed, and the amounts differ from that attempt's dry run, it reports an
unknown outcome, for deliveries too. `zinc-flux sources` shows what was logged.

**Test.** `reconciliation_does_not_omit_the_amounts_of_an_interrupted_attempt`.

**Cost.** Units in transit change the amounts of deliveries, so under load a repair that follows an unanswered attempt can report an unknown outcome
although that attempt had no effect.
