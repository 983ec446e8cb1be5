# N152: Python sends commands long after their retry timeout

**Found by** an independent model tester of the host and client fixes (`n152_python_sends_long_after_retry_timeout.py`).

**Symptom.** With `retry_timeout_s=2` behind a proxy without upgrades, 252 of 400 large commands had no result after 25 s of an outage.
They were first sent, and executed, when it ended.

**Cause.** Since [N63](bug-N63-python-batches-collapse.md), a silent region's queue shrank by two batches per 7 s, whatever its length.

**Fix.** A flush posts the whole queue, and [N151](bug-N151-python-batches-wait-behind-lost-ones.md) bounds the wait for it. A command
could then still leave a few seconds after its deadline, so a waiting flush now fails such commands. A timeout of 0 still permits one attempt.

**Test.** `test_unanswered_batches_do_not_block_the_later_commands_of_their_region[600]` and
`test_a_delayed_batch_omits_the_commands_whose_retry_timeout_has_passed`.

**Cost.** A long queue takes one connection per full batch, as in 0.2.0.
