# N423: After a `KeyboardInterrupt`, Python commands and reads hung

**Found by** an independent model tester of the clients and hosts.

**Symptom.** A program caught the exception of a signal handler, such as Ctrl-C or a time limit. After 10 interrupted commands, no later
command got a result. After 30 interrupted reads, no read returned.

| Cause | Fix |
|---|---|
| A command was queued before the thread was woken, and only the first one in the queue woke it | The wake-up comes first |
| An interrupt inside `Condition.__enter__` left a future locked, and the thread then blocked on it | The lock is released after an exception ([N522](bug-N522-interrupt-hangs-python-3-14.md)) |
| The same inside httpcore left its pool locked | The main thread, which alone runs signal handlers, sends each request on another thread |

**Test.** `test_an_interrupted_call_blocks_no_later_one` interrupts a command and a read at each call and return. Both cases failed without the fix.

**Cost.** One thread per read from the main thread (unmeasured). The attempt of an interrupted request continues until its timeout.
