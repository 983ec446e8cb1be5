# N530: a move that could not finish blocked every removal

**Found by** an independent model tester of the fix of [N430](bug-N430-node-removal-ignores-pending-move.md), which had caused it (`n530_stuck_move_blocks_removal.py`).

**Symptom.** A region was moving to a node that its replicas could not reach. After a failover of the directory, `node remove` of an empty node
failed with "replicas on the node: 1" for as long as the partition lasted.

**Cause.** A report did not name the nodes that a change adds, so a new leader of the directory counted every running node until that change had ended.

**Fix.** A group's report names its learners and the nodes that its leader has been asked to add. The directory's own record now covers only the 2 s in which
a report may lack a directive.

**Test.** `a_move_that_cannot_finish_delays_no_other_removal_after_a_failover_of_the_directory`.

**Cost.** One more field in a report and a probe of the peer protocol. Nothing stored changes.
