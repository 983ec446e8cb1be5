# N61: a tick in a static object's destructor panics

**Found by** an independent model tester of the host API and the clients (`n61_c_call_from_destructor_fails.py`).

**Symptom.** A C++ server's last tick got `INTERNAL`. Its shutdown then waited 5 s for that tick, returned `OK`, and lost the
flow since the last checkpoint.

**Cause.** `exit` destroys thread-local values before static objects. Three reusable buffers and the queue of callbacks were such
values, and panicked on access.

**Fix.** A thread without its buffers uses temporary ones. The queue of callbacks has no destructor, and is empty between calls.

**Test.** `host_loop::destructor_can_tick_after_the_storage_of_its_thread_is_destroyed` (runtime).

**Cost.** One small allocation per group of responses; not measured.
