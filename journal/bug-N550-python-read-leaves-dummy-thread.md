# N550: a Python read leaves a dummy thread registered

**Found by** an independent model tester of the fix of N522, which caused it.

**Symptom.** With logging at `INFO`, Python 3.11 lists `Dummy-1` after a read on the main thread, even after `close`. Joining every thread of `threading.enumerate()` then fails.

**Cause.** The read runs on a thread that `threading` did not start, and httpx's log record calls `current_thread` there.

**Open, without an attempt.** We kept the fix, because `Thread.start` can leak a lock at an interrupt, which hangs every new thread.

**Test.** `test_a_read_leaves_no_thread_registered` is expected to fail.
