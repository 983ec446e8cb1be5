# N581: `region recover` advised emptying another region's only replicas

**Found by** an independent model tester of the operator's tools (`n581_recovery_advice_destroys_other_region.py`).

**Symptom.** After a power failure, one region had lost two disks, and the three nodes of another were still off. The recovery said to empty all five
nodes, and named no risk to the second region, which that destroyed. It said the same of nodes that were running on new disks, and
emptying those again blocked the groups that they had joined since.

**Cause.** Any silent node may have continued the group after an earlier recovery, so the report names them all. It considered only the recovered group.

**Fix.** Nodes that answer without the replica are told to keep their data. For the others, the report names each group that would lose every
replica or a majority, by the placement in the coordinator's view, and says to start intact nodes first.

**Test.** `risks_name_the_groups_that_emptying_the_silent_nodes_would_destroy` failed without the fix.

**Cost.** None. No command deletes one group from a stopped node, so a safe recovery still has to wait for such nodes.
