# N420: A node denied an acknowledged token

**Found by** an independent model tester of the clients and hosts. Another saw it in random histories.

**Symptom.** A node that was paused, cut off or restarted during `token create` answered 401 to the new token, in 5 of 9 rounds.
The clients do not retry a 401.

**Cause.** The node trusted tokens that could be 5 s old. [K2](bug-K2-outdated-view-denies-region.md) was the same fault for regions and quantities.

**Fix.** It reads the directory before it denies a request's token, and answers 503 if it cannot. All such requests of a node share one read at a
time. An open stream still gets its 401 at once, because the node has seen that token's revocation.

**Test.** `node_that_missed_the_creation_of_a_token_does_not_deny_it` failed without the fix.

**Cost.** A 401 takes a round trip to the directory. Without the directory, a mistyped or revoked token gets 503 after up to 5 s, so the clients
retry it until their timeout.
