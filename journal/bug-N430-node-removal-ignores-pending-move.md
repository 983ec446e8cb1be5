# N430: `node remove` ignored a move that had just begun

**Found by** an independent model tester of the operator's tools (`n430_removal_during_move.py`).

**Symptom.** A region began to move to three empty nodes, and the operator removed them. Each command succeeded and said to delete the node's data.
Two of the nodes had become voters, so the region needed `region recover --accept-data-loss`. It took no fault, but a planning round within about 100 ms of the move.

**Cause.** A drain counted a group's placement and the voters in its latest report. The round took the nodes out of the placement, while the
leader was executing the directive that had answered that report.

**Fix.** The directory's leader remembers the nodes that its directives add, and counts them until a report shows whether a change adds them ([N530](bug-N530-stuck-move-blocks-every-removal.md)). Reports within
2 s of a directive do not count, because it may be in transit or queued. A new leader assumes such a change of every group, for every node that may be running.

**Test.** `removed_nodes_hold_no_region_that_has_begun_to_move_to_them` failed without the fix.

**Cost.** A drain ends no earlier than 2 to 3 s after a move to the node or a failover of the directory.
No format changes. A change that stayed queued for longer was missed until [N584](bug-N584-node-removal-ignores-queued-move.md).
