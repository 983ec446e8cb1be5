# N540: two outdated clock readings expire offers early

**Found by** an independent model tester of the fix for [N402](bug-N402-outdated-clock-reading-expires-offers.md), on three processes.

**Symptom.** One node's clock went an hour ahead, and the node failed. Later a second one's did, and a reboot of 8 s corrected it.
A 600 s offer expired after 26 s, although the leader's clock was always correct.

**Cause.** A reading that steps back counts only after 1 s. Meanwhile the leader had no recent reading, and used the old ones alone.

**Fix.** Without a recent reading, the group's time range also covers the median of the leader's clock and the last two clocks that agreed.

**Test.** `trades::outdated_clocks::two_outdated_readings_expire_no_offer`.

**Cost.** An offer that is made in that second can last longer by the clocks' error.
