# N542: a new directory leader acknowledged a removal before the nodes had its view

**Found by** an independent model tester of the fix for [N400](bug-N400-carry-to-removed-region.md), on five processes.

**Symptom.** Right after a node was killed or paused, removals completed without a wait, and 3 of 24 carries to those regions got 200.

**Cause.** The directory waited only for the nodes whose reports it had, and a new leader has none.

**Fix.** For its first 2.5 s, a leader also waits for the members that have not reported.

**Test.** `topology::late_carries::new_directory_leader_awaits_a_node_that_has_not_reported`.

**Cost.** In that time, a removal's response takes 0.5 s if a member is down. So can that of another topology change, once, in a world with a removed region.
