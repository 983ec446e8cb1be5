# N164: `/readyz` passes while a returned node's replicas are being replaced

**Found by** an independent model tester of leads in the core.

**Symptom.** A node returns after 10 s, while its replicas are copied to a node with a slow disk. `/readyz` passes everywhere, and the next stop
pauses those regions. `node check-restart` refuses that stop.

**Cause.** Readiness covers only replicas that are assigned to the node and already promoted.

**Fix.** A node remembers each group that leaves its placement, and is ready only once that group's leader confirms that the node is still a healthy voter, or
has been replaced. An emptied node remembers nothing, so the directory's response to each report also names the groups that have demoted it and are placed elsewhere.
The partners and the receiving node stay ready, because a dead node must not make them leave a load balancer.

Rejected: asking every member, which would connect all nodes.

**What remains.** A node without a record of those groups learns them from the directory. Until its first answer, or during the two syncs of the final exchange of voters, it can be ready too early.

**Test.** `health::a_returned_node_is_ready_only_once_its_replicas_are_replaced` covers a restart, a partition and an empty disk, and failed before the fix.
`a_node_stays_ready_while_its_replicas_are_drained` guards ordinary moves.

**Cost.** Such a node is ready later. The first check after a move also asks the group's new nodes, and fails if it has no leader. The directory scans the reported
demotions for each report, which is unmeasured. The peer protocol gains a directive.
