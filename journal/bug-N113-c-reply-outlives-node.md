# N113: Calls on a C reply succeeded after the shutdown of its node

**Found by** a model review of the manual, which the fix for [N13](bug-N13-c-tick-outlives-node.md) had narrowed.

**How it showed.** The manual promises that calls on a handle fail once its node has shut down. A reply that had arrived stayed
readable, including the provisional result of a tick that never committed.

**Cause.** A reply owns its result and never consulted the node.

**Fix.** It checks the same weak reference as a tick, and fails with `UNAVAILABLE`, because a command's outcome is then unknown to
the caller. Views that it returned stay valid until it is freed.

**Test.** The end of `main` in `api.c`.

**Cost.** One atomic load per call. A host must read its replies before the shutdown.
