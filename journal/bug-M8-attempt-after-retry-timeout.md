# M8: Attempts started after `retry_timeout`

**Found by** an independent model tester of the clients.

**How it showed.** The Rust client's last attempt started up to 713 ms late (`rust_attempt_starts_after_retry_timeout.py`).

**Cause.** The deadline was checked before the backoff, in Python too. Rust commands that waited behind 32,768 others of their
region were not checked at all.

**Fix.** A backoff ends at the deadline at the latest, and the check follows it. A queued command whose deadline has passed fails
unsent.

**Test.** `a_backoff_that_ends_after_the_deadline_permits_no_attempt`, `a_queued_command_is_not_sent_after_the_retry_timeout` and
`test_no_attempt_starts_after_the_retry_timeout`.

**Cost.** At most one attempt fewer.
