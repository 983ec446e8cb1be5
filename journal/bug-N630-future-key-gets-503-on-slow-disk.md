# N630: a future key got 503 instead of 400 on a slow disk

**Found by** a failed CI run of `http::commands::never_executes_an_expired_or_future_key`. The test had failed before under heavy load, and
that was wrongly attributed to the load alone.

**Symptom.** A one-node world answered a key that was dated a day ahead with 503, outcome unknown, if the commit took over 200 ms.
With each write delayed by up to 300 ms, the unchanged test failed in 8 of 8 runs. After the fix, it passed in 8 of 8.

**Cause.** Since [L8](bug-L8-command-executes-after-400.md), `KeyInFuture` becomes 503 while another copy of the request is unanswered.
The retransmit timer sends no copy of a request that its own node is still executing, but it counted one.

**Fix.** Only a copy that is sent counts.

**Test.** `retransmissions::future_key_is_refused_by_a_slow_local_leader`.

**Cost.** None.

**Open.** A node that forwards the command does send a second copy, and cannot know that the leader has discarded it. It answers 503, which is true,
and a retry gets 400 once the answer takes under 200 ms. Refusing keys that are dated far enough ahead would let safety depend on clocks.
The response would have to name each discarded copy, which is a protocol change that was not attempted.
Expected failure: `retransmissions::future_key_is_refused_by_a_slow_remote_leader`.
