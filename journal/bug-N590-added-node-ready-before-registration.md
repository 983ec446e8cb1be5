# N590: An added node is ready before it is a member

**Found by** repeated runs of the process tests on an overloaded machine: `operations::nodes_join_drain_and_leave` failed in 3 of 12.

**Symptom.** A new node's `/readyz` returned 200, and `region move` to that node then failed with 404, "node 3 is not a member of the cluster".

**Cause.** The directory answers a node's first report while it is still committing the node's registration. The answer has a running
world and no replica for the node, so nothing blocked its readiness. The gap lasted one commit of the directory.

**Fix.** A node is ready only if its view lists it as a member (`control/readiness.rs`).

**Test.** `health::an_added_node_is_ready_only_once_it_is_a_member`, which fails without the fix.

**Cost.** A new node is ready one commit later.
