# K6: a leader whose clock has just stepped accepts future keys

**Found by:** the project's own test `http::clocks`. Commit `f67639a` made it wait for `status`, which hid the bug.

**Symptom:** Right after a leader's clock stepped a day ahead, its region accepted keys of that date. Without the wait, 21 of
32 runs failed on a loaded machine.

**Cause:** Readings were sent at most every 250 ms, and only in packets that began with a replication message, so a new
leader could know one follower's clock or none. Of two clocks, the later one won.

**Fix:** Every packet with a replication message carries a reading, so a leader knows the clocks of the quorum that elected
it. A tie goes to the clock that has not stepped since the two last agreed. The tie-breaker extrapolates the node's own clock
at that agreement, not the peer's reading, which may have spent seconds in transit.

**Test:** `http::clocks::a_wrong_clock_expires_no_key_of_a_correct_one`, without the wait: 64 of 64 runs pass under the same
load. `clocks::tests::a_step_of_one_of_two_clocks_does_not_move_the_median` is deterministic.

**Cost:** 20 bytes and one allocation per replication packet.
