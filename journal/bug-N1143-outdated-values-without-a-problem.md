# N1143: A subscription's values were outdated without a problem

**Found by** an independent test with real processes. Beside 68 stalled subscribers of its token, a subscriber of 262,144 values got only empty
updates for 25 s, until `io_timeout_ms` closed the others. Its regions had no `problem`.

**Cause.** An update that the token's share of `max_buffered_bytes` refused was replaced by a heartbeat.

**Fix.** After one second, that heartbeat reports the refusal for each waiting region. Closing the stream would let the client try another node,
but an overloaded node would then send complete updates instead of changes.

**Test.** `values_that_wait_for_a_stalled_subscriber_have_a_problem`.
