# N13: Calls on a C tick succeeded after the node's shutdown

**Found by** an independent model tester of the C and C# hosts.

**How it showed.** A command in such a tick was reported as applied, and only the commit failed (`c_tick_outlives_node.py`).

**Cause.** A tick owns its region's state, and its reads and writes never consulted the node.

**Fix.** They check a weak reference to the node's handle, and fail with `NOT_LEADER`. `is_stopped` would take the node's lock on
every call. [N113](bug-N113-c-reply-outlives-node.md) does the same for replies.

**Test.** The end of `main` in `api.c`. It fails without the check of reads, and without that of writes.

**Cost.** One atomic load per call; not measured.
