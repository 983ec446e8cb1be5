# N521: A Python read in a finalizer hung the exit

**Found by** an independent model tester of the fix of [N423](bug-N423-interrupt-hangs-python-client.md), which caused it.

**Symptom.** On Python 3.11, a process never ended if a `__del__` method read from the client at exit. Before, that read failed at once.

**Cause.** The read waited for a new thread, which Python 3.11 starts but does not run during finalization.

**Fix.** During finalization, the calling thread sends the request.

**Test.** `test_a_request_during_finalization_waits_for_no_thread` failed without the fix.

**Cost.** None.
