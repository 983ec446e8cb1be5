# N207: Two mistakes of a caller make Python commands hang

**Found by** an independent model tester of the clients (`python_worker_failure_hangs_commands.py`).

**Symptom.** With `retry_timeout_s=None`, or after a future's callback called `sys.exit`, commands had no result even after `close`.

**Cause.** The first raised on the client's thread before the command was registered. `Future` catches only `Exception` from callbacks, so the second
ended that thread.

**Fix.** The constructor refuses a timeout that is no number, and the thread logs whatever a callback raises.

**Test.** `test_refuses_a_retry_timeout_that_is_no_number` and `test_a_callback_that_exits_stops_no_other_command`.

**Cost.** One more function call per result (unmeasured).
