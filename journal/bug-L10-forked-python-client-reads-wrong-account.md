# L10: After a fork, Python reads returned another account

**Found by** an independent model tester of the clients.

**How it showed.** Forked workers got each other's balances if the parent had read before the fork
(`forked_python_client_reads_wrong_account.py`).

**Cause.** The fork hook replaced only the command worker. All processes shared the keep-alive socket for reads, and could inherit
a held lock.

**Fix.** The pool, the worker and their lock are one `ProcessResources`, which the client looks up by process without a lock. The
identity is the PID and a fork count: a fork by native code runs no hook, and a PID can be reused.

**Test.** `test_a_forked_process_shares_no_connection_with_its_parent`.

**Cost.** A `getpid` call per request; not measured.
