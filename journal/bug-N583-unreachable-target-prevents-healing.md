# N583: an unreachable target prevents the replacement of a dead voter

**Fixed. Found by** an independent model tester of the operator's tools (`stuck_move.py`).

**Symptom.** A region was moving to a node that reported to the directory, but that its replicas could not reach. The departing voter died. The region
served with two voters for as long as the partition lasted, although four other nodes were permitted. Nothing is lost.

**Cause.** Healing replaces only the nodes of a placement that are silent towards the directory. No report says that a leader cannot reach a target.

**Fix.** A leader reports the targets that it does not hear, and the directory abandons the move and takes that node last in the
repair. See [replacement](replacement.md).

**Test.** `a_dead_voter_is_replaced_although_its_successor_is_unreachable` covers it.
