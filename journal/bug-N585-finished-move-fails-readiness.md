# N585: `/readyz` blames a move that has finished

**Open. Found by** an independent model tester of the operator's tools (`readiness_agreement.py`).

**Symptom.** A region moved off four nodes that nothing probed, and was blocked later. Their `/readyz` and `ready` metric then failed with "have not finished
replacing this node" until the region returned, while `status` showed them as ready. One probe or scrape after the move prevents it.

**Cause.** Only a readiness check drops a departed group, and it needs that group's leader. A node starts such checks itself only for the departures from before its start.

**Fix.** None attempted. Checks after every departure would fix it, but add a broadcast per second to each node whose regions are moving, which needs a test at scale.

**Test.** `a_later_outage_of_a_moved_region_leaves_its_former_nodes_ready` is expected to fail.
