# N490: `/readyz` fails because of a group that the node never held

**Found by** an independent model tester of the fix of N164.

**Symptom.** A node without replicas starts while another node's demoted replica is being promoted. Later, that group loses its quorum. If nobody has called
`/readyz` in between, it answers 503, "region 0 and 2 other groups have not finished replacing this node", until the group has recovered.

**Cause.** The final exchange of voters names no replaced node, so the directory names each such group to every starting node. Only a call of `/readyz` that found the
group settled dropped it from that list.

**Fix.** The node runs the same check after each report, without a caller, until the list is empty.

**Test.** `health::a_node_that_starts_during_a_promotion_is_ready_in_a_later_outage_of_that_group` failed before the fix.

**Cost.** One check per second on a starting node, while its list has a group. A group that fails within a second of that exchange still keeps the node unready, because
the node cannot tell whether it was the replaced one.
`health::a_node_that_starts_during_a_promotion_is_ready_in_an_immediate_outage_of_that_group` shows that, and is expected to fail.
