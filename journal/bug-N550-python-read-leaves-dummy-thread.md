# N550: a Python read leaves a dummy thread registered

**Found by** an independent model tester of the fix of N522, which caused it.

**Symptom.** With logging at `INFO`, Python 3.11 lists `Dummy-1` after a read on the main thread, even after `close`. Joining every thread of `threading.enumerate()` then fails.

**Cause.** The read runs on a thread that `threading` did not start, and httpx's log record calls `current_thread` there.

**Fix.** That thread now starts a `threading.Thread` for the request, and waits for its end. The main thread cannot, because `Thread.start`
can leak a lock at an interrupt, which hangs every new thread ([N522](bug-N522-interrupt-hangs-python-3-14.md)). If only the first thread
can start, it sends the request itself.

**Test.** Without the fix, `test_a_read_leaves_no_thread_registered` failed on Python 3.11 and 3.12, and
`test_the_thread_of_a_read_can_be_joined` on 3.11 to 3.14.

**Cost.** A second thread per read from the main thread: 0.9 ms of CPU instead of 0.4 ms, on an overloaded machine.
