# N164: `/readyz` passes while a returned node's replicas are being replaced

**Found by** an independent model tester of leads in the core.

**Symptom.** A node returns after 10 s, while its replicas are copied to a node with a slow disk. `/readyz` passes everywhere, and the next stop
pauses those regions. `node check-restart` refuses that stop.

**Cause.** Readiness covers only replicas that are assigned to the node and already promoted.

**Fix.** A node remembers each group that leaves its placement, and is ready only once that group's leader confirms that the node is still a healthy voter, or
has been replaced. An emptied node remembers nothing, so the directory's response to each report also names the groups that have demoted it and are placed elsewhere.
The partners and the receiving node stay ready, because a dead node must not make them leave a load balancer.

Rejected: asking every member, which would connect all nodes.

That left a node without a record of those groups, emptied or restarted twice, before the directory's first answer and during the final exchange of voters, which names
no demoted node. A starting node is now unready until the directory confirms its list. The directory does so once it has every member's report or has led for 2.5 s, and adds
the groups that still have the node as a voter or are changing from two voters.

If the directory misses a report, a node that kept its disk relies on its stored view, because a restart during that outage must not take it out of a load balancer.
It can then be ready too early if it has also restarted since it stored the move. No reachable node need know of the move in that case.

**Test.** `health::a_returned_node_is_ready_only_once_its_replicas_are_replaced` covers a restart, a partition and an empty disk, and failed before the fix.
So did `a_node_that_restarts_twice_is_ready_only_once_its_replicas_are_replaced` and `an_emptied_node_is_not_ready_during_the_exchange_of_voters`.
`a_node_stays_ready_while_its_replicas_are_drained` and `a_restarted_node_becomes_ready_without_the_directory` guard the availability.
`a_node_that_restarts_twice_without_the_directory_is_not_ready_too_early` is expected to fail.

**Cost.** Such a node is ready later. The first check after a move also asks the group's new nodes, and fails if it has no leader. The directory scans the reported
demotions for each report, which is unmeasured. An emptied node is unready while the directory is down, and any starting node for up to 2.5 s after a failover of the directory beside
a dead node. The peer protocol gains two directives and two fields.
