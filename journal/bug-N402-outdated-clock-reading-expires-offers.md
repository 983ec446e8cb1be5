# N402: an outdated clock reading expires offers early

**Found by** an independent model tester of clients' histories, in a random run with a drain between two clock faults.

**Symptom.** One node's clock was an hour ahead, and was corrected while a leader did not hear from that node. When the leader's own clock
later went ahead, a 600 s offer expired after 14 s. At most one clock was wrong at any time.

**Cause.** The group's median extrapolated readings of any age, so the outdated one formed a majority with the wrong clock.

**Fix.** The group's time range covers the medians with and without the readings that are older than 5 s. Offers expire by its start, and
are dated by its end. Two faults within those 5 s still count as two wrong clocks.

**Test.** `trades::outdated_clocks::outdated_reading_and_one_wrong_clock_shorten_no_offer`.

**Cost.** If a silent node's reading is the only evidence of which of two clocks is right, offers last longer by their difference.
