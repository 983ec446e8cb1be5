# N203: A cancelled `read_change_set` drops its connection

**Found by** an independent model tester of the clients (`rust_cancelled_change_read_reconnects.py`).

**Symptom.** A reader with a 10 ms `timeout` around each call got 2 lines in 10 s. Its abandoned requests took the region's 64 reader slots, so other
readers got 503.

**Cause.** The call's future owned the connection.

**Fix.** `ChangeStream` owns the future, and the next call continues it.

**Test.** `a_cancelled_read_keeps_its_connection`.

**Cost.** One allocation per change set.
