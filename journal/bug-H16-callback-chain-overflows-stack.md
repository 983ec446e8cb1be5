# H16: chained request callbacks overflow the stack

**Found by** an independent model tester of the host API (`callback_chain_overflows_stack.py`).

**Symptom.** A host whose callbacks each submitted the next of 40,000 reads aborted.

**Cause.** A request that completes at once ran its callback inside `submit_request`. So did every request to a stopped node.

**Fix.** While a thread runs a callback, further ones join a queue of that thread, which the outermost call drains.

**Test.** `host_loop::chained_callbacks_do_not_overflow_the_stack` (runtime), on a running and on a stopped node.

**Cost.** One queue entry per group of responses, not measured. A callback must not block; one that waits for a request of its own
now hangs even if that request completes at once.
