# N215: `node remove` ignored the regions of an addition in progress

**Found by** an independent model tester of the operator's tools (`n215_node_removal_ignores_staged_regions.py`). 0.2.0 has it too.

**Symptom.** During a `region add` of 600 regions, three `node remove` commands succeeded and said to delete the nodes' data. About 80 new regions
then had no replica. The addition never completed, and every backup exited with 3. With two nodes, those regions had no quorum.

**Cause.** A drain counted only the view's groups. A new region enters the view once all regions of its addition are replicated.

**Fix.** The count includes each staged region whose attempt names the node. The drain thus lasts until the region is in the view and has moved.
A silent node is exempt in an addition that a lossy recovery may have rewound, because that waits for the node's removal.

**Test.** `removed_nodes_hold_no_region_of_an_addition_in_progress` failed without the fix.

**Cost.** A drain waits for the staging, about 4 s for 600 small regions. No format changes. `node check-restart` still ignores staged regions.
