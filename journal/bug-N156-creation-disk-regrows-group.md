# N156: a disk from a group's creation brings back its initial state

**Found by** an independent model tester of clients' histories, in the code, and reproduced by another.

**Symptom.** A region had moved away, and two of its first three nodes had since got new disks. The third then started from a copy of its disk
that was made during `init`. The initial state replaced the region's history, and audits balanced (`creation_disk_regrows_initial_state.py`).

**Cause.** The first voter asks only the nodes to which it is growing. They had lost their tombstones, and so answered as if the group had never grown.

**Fix.** A node with neither a replica nor a tombstone ignores rejoin probes for a group whose creation its view shows as complete. The view
can only prevent a growth, and lists a group only after it has two voters.

**Replaced.** Both of those nodes still answered if they had no view. The fix of [N176](bug-N176-creation-disk-regrows-without-view.md) removes the cause, and this filter.

**Test.** `creation::a_disk_from_the_creation_does_not_regrow_a_region_on_emptied_nodes` failed before the fix.

**Cost.** The old replica keeps probing until the group returns to one of those nodes. No format or protocol changes.
