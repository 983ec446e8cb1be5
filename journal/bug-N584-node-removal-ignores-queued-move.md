# N584: `node remove` ignored a queued move

**Found by** an independent model tester of the operator's tools (`n584_queued_move.py`). It is the remainder of [N430](bug-N430-node-removal-ignores-pending-move.md).

**Symptom.** A leader had 400 moves queued when the directory's large responses began to stall. The two targets of one move were removed, and then became
voters. The region stopped when the operator stopped them.

**Cause.** Only a response replaces the queue, and a report named only the changes that had started.

**Fix.** A report also names the nodes of the group's queued change.

**Test.** `removed_nodes_hold_no_region_whose_move_is_queued` failed without the fix.

**Cost.** A drain waits until such a change has run or been replaced. No format or protocol changes.
