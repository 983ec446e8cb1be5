# N520: An interrupt inside `concurrent.futures.wait` blocks the Python client (open)

**Found by** an independent model tester of the fix of [N423](bug-N423-interrupt-hangs-python-client.md).

**Symptom.** A program kept 1,000 commands in flight with `concurrent.futures.wait`, and caught `KeyboardInterrupt`. After 5 to 15 interrupts,
no command got a result. `Future.result` and `execute_commands` are not affected.

**Cause.** `wait` and `as_completed` lock all their futures in a Python loop, which an interrupt leaves without releasing them. The client's
thread then blocks on the first one that it resolves, and `close` waits for that thread.

**Not fixed.** No code of the client runs between the interrupt and the caller's `except` clause, and only the main thread can release the locks.

**Failed attempt.** The client's thread probed each future's lock, and left a locked future to a thread of its own. The tester's script then passed.
But of the 47 points at which an interrupt can end `wait`, 6 blocked the client before, and 6 still failed. At 4, the future never got its result,
so repeating `wait` hung and its thread leaked. At 2, the client still blocked: `wait` also leaks the lock of its `Event`, which `set_result` takes.

**Test.** `test_an_interrupt_inside_futures_wait_blocks_no_later_command` is expected to fail.
