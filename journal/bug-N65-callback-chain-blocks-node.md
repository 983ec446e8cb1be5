# N65: an endless chain of callbacks blocks the node

**Found by** an independent model tester of the host API and the clients (`n65_callback_chain_blocks_node.py`).

**Symptom.** A callback that polled a read kept the node from committing the write that it awaited. One that retried after
`Timeout` kept `shut_down` from returning.

**Cause.** Since [H16](bug-H16-callback-chain-overflows-stack.md), a thread drains a chain of requests that complete at once. On an
I/O thread, that stopped the log's writes and the thread's exit.

**Fix.** After 1,024 steps, the chain continues on a new thread, which nothing awaits.

**Test.** `host_loop::endless_callback_chain_releases_its_thread` (runtime).

**Cost.** One thread per long chain. An endless one still occupies a core.
