# N162: a refusal is reported as an unknown outcome while a node is stopped

**Found by** an independent model tester of the fix for N123.

**Symptom.** With one of three nodes stopped, about a fifth of the administrative commands that name a removed region exit with 3 instead of 2.
Nothing is executed, and a repetition gives the refusal.

**Cause.** The Rust client counts a refused connection as an attempt that may have executed, and a later 410 cannot rule that out.

**Fix.** An attempt does not count if its connection could not be opened, or if the probe that precedes a long request failed. A probe that
fails while the request is pending still counts. A change for which no node was reachable now returns `Transport`.

**Test.** `refused_connection_is_no_attempt_that_may_have_executed`.

**Cost.** None.
