# N582: `status` listed no problem during a move that could not finish

**Found by** an independent model tester of the operator's tools (`stuck_move.py`).

**Symptom.** A region was moving to a node that its replicas could not reach. `region move` and `node drain` timed out, and `status` said "Problems: 0".

**Cause.** A serving group with three healthy voters had no diagnosis.

**Fix.** The directory's leader gives such a group a `blocked_cause` once its voters have differed from its placement for 30 s, and `status` lists it as a warning.
A first version counted from the latest placement command, which `region move` repeats while it waits.

**Test.** `status_names_a_move_that_has_not_finished_within_30_s` failed without the fix.

**Cost.** A copy that takes over 30 s is listed too. A failover of the directory restarts the 30 s. No format or protocol changes.
