# N641: A test of key expiry assumes that its setup takes under 12 s

**Found by** an independent model tester of the fix of [N630](bug-N630-future-key-gets-503-on-slow-disk.md), in repeated runs.

**Symptom.** `http::commands::never_executes_an_expired_or_future_key` failed with "the key is still retained".

**Cause.** The test was wrong. It filled the key table with read values, and only then displaced its key from the last 4,096. If over 12 s lay between,
the table shrank by dropping the values. It could then be below its target, and rightly retained the key for 10 minutes.

**Fix.** The test displaces the key first. Its requests, timeout and assertions are unchanged, but their order is not.

**Test.** The same test. With 4% or 7% of the syncs delayed by up to 1.5 s, it failed in 13 of 20 runs before, and in none of 20 afterwards.

**Cost.** None.
