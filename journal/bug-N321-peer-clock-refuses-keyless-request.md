# N321: a peer's wrong clock refused requests without a key

**Found by** an independent model tester of the fix of N181, by reading (`n321_peer_clock_refuses_keyless_request.py`). No release has it.

**Symptom.** One node was down, one had a clock an hour ahead, and the third restarted. On the third, `tick-rate` and `resume`
without `?key=` got 400 `key_in_future`.

**Cause.** The restarted node knew two clocks, and dated its keys by the later one. The leader still had a reading of the third clock, and refused them.

**Fix.** A node keeps its own time for such keys unless most clocks contradict it.

**Test.** `node_whose_only_peer_has_a_wrong_clock_executes_a_request_without_a_key` failed without the fix.

**Cost.** If the restarted node's own clock is the wrong one of the two, its requests without a key can be refused. It cannot tell which clock is correct.
