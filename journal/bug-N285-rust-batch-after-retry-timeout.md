# N285: the Rust client posted batches after `retry_timeout`

**Found by** an independent model tester of the fixes of administrative requests (`n285_rust_batch_starts_after_retry_timeout.py`).

**Symptom.** Behind a proxy without upgrades, attempts for a silent region started after their deadline, against the manual.

**Cause.** The fix of [N63](bug-N63-python-batches-collapse.md) delays a batch behind two unanswered ones, and did not check deadlines. That brought
back [M8](bug-M8-attempt-after-retry-timeout.md).

**Fix.** A command whose deadline passes in that queue fails unsent. A `retry_timeout` of zero still permits one attempt.

**Test.** `a_command_behind_unanswered_batches_is_not_sent_after_the_retry_timeout`.

**Cost.** At most one attempt fewer. As in M8, the error is an unknown outcome.
