# N96: a tick-rate key from a fast clock got 503

**Found by** an independent model tester of the fixes to requests.

**Symptom.** A key dated over 60 s ahead got 503, so the caller retried until its timeout.

**Cause.** The refusal is not stored, so it was reported as unknown even for the only copy of a request.

**Fix.** As for commands, the first copy gets 400 `key_in_future`, and a retransmission 503. The Rust client reports an unknown
outcome if an earlier attempt was unanswered.

**Test.** `request_keys::tick_rate_with_a_future_key_is_refused` and the client's
`future_key_is_refused_unless_an_earlier_attempt_may_have_executed` failed without their fixes.

**Cost.** `ControlError` gains `KeyInFuture`.
