# N401: a closed account is "on its way" to the region that closed it

**Found by** an independent model tester of clients' histories, in a random run with a SIGTERM.

**Symptom.** A command arrived just after an account's closure, and also named an account whose region was silent. It got a stored 409
`account_moved` with its own region in `to_region`, in 15 of 40 attempts.

**Cause.** The search read the region's committed state, which lacked the closure. The leader discarded that result only while it
had the closure's record, which it dropped while the search for the other account waited.

**Fix.** A search that finds the account in the asking region ends with `Resolution::Resident`. That decides no command, and the search is
repeated if the leader still lacks the account.

**Test.** `registry::search_during_an_uncommitted_closure_decides_no_command`.

**Cost.** One more search in that case. Resolutions do not leave their node.
