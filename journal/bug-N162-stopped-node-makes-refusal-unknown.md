# N162: a refusal is reported as an unknown outcome while a node is stopped

**Found by** an independent model tester of the fix for N123.

**Symptom.** With one of three nodes stopped, about a fifth of the administrative commands that name a removed region exit with 3 instead of 2.
Nothing is executed, and a repetition gives the refusal.

**Cause.** The Rust client counts a refused connection as an attempt that may have executed, and a later 410 cannot rule that out.

**Open.** We have not attempted a fix. The client would have to tell connection errors that precede the request from those that follow it.

**Test.** `.ci/known-bugs N162` is expected to fail.
