# W14: `execute_commands` raised although earlier commands committed

**Found by** an independent model tester of the clients.

**How it showed.** A `Put` with a `str` value raised a serialization error, and ten earlier commands of the call committed
(`python_execute_commands_raises_after_commits.py`).

**Cause.** The call encoded and submitted one command at a time. An exception from the caller's iterator, or a concurrent `close`,
hid results in the same way.

**Fix.** An encoding error is that command's `ApiError` with status 400. The iterators are exhausted before anything is sent.
Commands that `close` overtakes get `ClientClosedError`, which is still a `RuntimeError`.

**Test.** `test_an_invalid_command_fails_alone`, `test_no_command_is_sent_if_the_iterator_raises` and
`test_closing_during_execute_commands_reports_each_command`.

**Cost.** The call holds all its commands in memory, as it already held their results.
