# N151: two lost batches stop a healthy region's commands

**Found by** an independent model tester of the host and client fixes (`n151_python_batches_wait_behind_lost_connections.py`).

**Symptom.** A proxy without upgrades lost two of Python's batches. Every later command of their region took up to 7 s, instead of 20 ms.

**Cause.** The fix of [N63](bug-N63-python-batches-collapse.md) allowed two unanswered batches per region, however old they were.

**Fix.** The next commands wait until 0.5 s after the latest unanswered flush, and each further one doubles that delay. A silent region
thus has about five flushes open when the first times out.

**Test.** `test_unanswered_batches_do_not_block_the_later_commands_of_their_region[1]`. N63's test now sets the delay to its timeout,
so that it checks the same limit at any speed.

**Cost.** About five connections per silent region instead of two.
