# N583: an unreachable target prevents the replacement of a dead voter

**Open. Found by** an independent model tester of the operator's tools (`stuck_move.py`).

**Symptom.** A region was moving to a node that reported to the directory, but that its replicas could not reach. The departing voter died. The region
served with two voters for as long as the partition lasted, although four other nodes were permitted. Nothing is lost.

**Cause.** Healing replaces only the nodes of a placement that are silent towards the directory. No report says that a leader cannot reach a target.

**Fix.** None attempted. It needs that fact in the leader's report, and a planner that excludes a node for one group. Until then, `status`
[names the move](bug-N582-status-hides-blocked-move.md), and a drain of the target or a `region move` releases it.

**Test.** `a_dead_voter_is_replaced_although_its_successor_is_unreachable` is expected to fail.
