# N670: `region recover` did not name a moving group that its advice destroys

**Found by** an independent model tester of the fix of [N581](bug-N581-recovery-advice-destroys-other-region.md) (`n670.py`).

**Symptom.** All three nodes of a region were off, and an operator had tried to release it with `region move`. The recovery of another region said to empty
those nodes, and did not name the first.

**Cause.** The report counted only each group's intended placement.

**Fix.** It also counts the sources of a pending move. The view omits the source of a move of one replica, so the advice now always says that emptying
a node deletes its replicas of other groups.

**Test.** `risks_name_a_group_whose_move_from_the_silent_nodes_is_pending` failed without the fix.

**Cost.** A group whose move has just finished can be named needlessly.
