# L9: The Python client gave commands each other's results

**Found by** an independent model tester of the clients.

**How it showed.** After an outage that dropped SYN packets, refused commands were reported as committed, and the reverse
(`python_reconnect_swaps_command_results.py`).

**Cause.** The client assumed that `task.cancel()` ends a connection's task. anyio before 4.16 absorbs a cancellation that
coincides with the end of `connect_tcp`. The old and the new task then each numbered commands from 0 in one shared table. A batch
that survived its cancellation could do the same, and `close` could wait for such a task.

**Fix.** Each connection has its own `_CommandTable`, with its own counter, and its tasks can reach no other. Closing empties the
table, so results no longer depend on cancellation. `cancel_until_done` repeats a cancellation, so that the task also ends. A
higher bound on anyio would have left the assumption in place.

**Test.** `test_a_stream_that_survives_its_cancellation_swaps_no_results` and
`test_closing_ends_a_task_that_survives_its_cancellation` absorb a cancellation with any anyio. A first version passed without the
fix, because its answered commands never overlapped.

**Cost.** None expected; not measured.
