# N541: a leader that started with a wrong clock extended offers after a peer failed

**Found by** an independent model tester of the fix for [N402](bug-N402-outdated-clock-reading-expires-offers.md), which caused it. No release has it.

**Symptom.** A region's leader had started with a clock that was an hour ahead or behind, and one follower failed. From 5 s later, a 3 s
offer was accepted after 7 s. With the clock ahead, a key that was dated 10 minutes ahead got 200.

**Cause.** The failed node's reading no longer decided between the other two. Only a past agreement of the leader's own clock did, and there was none.

**Fix.** Until its own clock has agreed with another, a node retains the first agreement of two peers.

**Test.** `trades::outdated_clocks::leader_that_starts_with_a_wrong_clock_extends_no_offer_after_a_peer_fails`.

**Cost.** Until any two clocks have agreed, each reading is compared with those of all other peers.
