# N206: `send_command_once` reports a committed command as not executed

**Found by** an independent model tester of the clients (`rust_single_attempt_hides_unknown_outcome.py`).

**Symptom.** During a 3 s pause of two followers, the call returned `Transport`, which the manual lists as not executed. The command committed.

**Cause.** It returned the attempt's own error.

**Fix.** It classifies the error as `execute_command` does, and wraps it in `OutcomeUnknown`.

**Test.** `a_single_attempt_fails_definitely_only_if_it_cannot_have_run`.

**Cost.** A caller that matched `Transport`, 410 or 503 now finds them in `cause`.
