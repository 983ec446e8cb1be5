# N302: A test of the Python client depends on speed

**Found by** an independent model tester of the clients' fixes, in a run of `.ci/python` on an overloaded machine.

**Symptom.** `test_a_batch_reports_each_command_and_takes_effect_once` got `OutcomeUnknownError` for an unknown region, and expected `ApiError`.
A pause of the nodes for 0.5 s repeats the failure.

**Cause.** The test was wrong. After 100 ms of silence the client repeats a command on another node. A 404 `unknown_region` then covers only one
attempt, because the region could be added before the other arrives.

**Fix.** The test requires that `ApiError`, now also its code, as the result or as the cause of an unknown outcome.
`test_a_failure_is_definite_only_if_no_attempt_can_have_run` checks against a mock node that a single attempt's error is definite.

**Test.** The same test, which passes with the pause.

**Cost.** None.
