# H1: `/readyz` passes on a demoted replica

**Found by:** a model review of the node, and independent model testers of the history and of operations.

**Symptom:** A rolling restart that waited for `/readyz` stopped regions within 25 restarts. A node that was demoted during a
pause stayed ready although it could not catch up.

**Cause:** Readiness was local and latched. It passed once a replica had rejoined and appeared in any voter set, which
includes an unapplied demotion and the joint configuration of a promotion. In both, the group still needs its two other
voters.

**Fix:** `GroupStatus::is_healthy_voter` is the replica's half of one definition, and `GroupReport::unhealthy_nodes` the
leader's. `Observations::is_healthy` joins them for `status`, `check-restart` and `/readyz`. Each readiness check requests
new reports, because a resumed replica does not know of its demotion. The latch is now per group, so that a placement does
not make a node unready.

The first version failed for some milliseconds during every handover. A failed check is now repeated for 300 ms.

**Test:** `health::a_restarted_node_is_ready_only_once_it_can_replace_another` and `health::a_reconnected_node_...` in
`zinc-flux-cluster`; both fail without the fix. `health::the_partners_of_a_lost_node_...` guards against needless failures.

**Cost:** A check costs one report from each partner, shared by concurrent callers; `/metrics` includes one. A node is
unready while any of its groups has no leader, so a load balancer that uses `/readyz` drops all nodes of a blocked group.
Reports have two more fields.
