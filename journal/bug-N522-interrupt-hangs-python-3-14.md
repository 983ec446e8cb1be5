# N522: On Python 3.14, an interrupt still hung the client

**Found by** an independent model tester of the fix of [N423](bug-N423-interrupt-hangs-python-client.md), with Python 3.11 to 3.15.

**Symptom.** After 51 interrupted commands, no later command got a result.

**Cause.** That fix relied on a `with` statement being atomic for a lock that is written in C. Python 3.14 runs signal handlers between
`__enter__` and the body. `Thread.start`, which each read called, takes a lock of the whole process in the same way.

**Fix.** The client's locks are reentrant, so they know their owner, and are released after any exception. A read starts its thread with
`_thread.start_new_thread` and waits on a `SimpleQueue`. The only private name in use is `Future._condition`, and only after an exception.

**Test.** On Python 3.14 and 3.15, `test_an_interrupted_call_blocks_no_later_one` hung without the fix. It now also requires that the caller
gets the interrupt, and not a `RuntimeError`.

**Cost.** One more call per method of a future (unmeasured). Python 3.12 and later may warn of threads if a fork directly follows a read.
