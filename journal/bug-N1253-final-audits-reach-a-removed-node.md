# N1253: The simulator sends every final audit to a removed node

**Found by** the simulator: seed 2041003 at `2f3dbb8d` fails with `9 regions are absent from the final cut`. Open.

**Cause.** The operator has removed node 3, whose process still runs. `take_final_cut` makes three attempts, each at a random running node, and all three reach node 3. It correctly answers
`this node was removed from the cluster; use another node`. The audit just before, at another node, is balanced. The fault is in the simulated operator, and the seed's final cut stays unchecked.

**Possible fix.** `choose_node` avoids a node that has given that answer. That changes the schedules of many seeds, so it was not done during the final run.

**Test.** None. The seed depends on the commit.
