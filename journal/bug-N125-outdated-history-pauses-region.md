# N125: an outdated failure history paused a healthy region

**Found by** an independent model tester of the fix of K22, which caused it.

**How it showed.** A node was down when a series of crashes ended. At a single failover 15 s later, it paused nine healthy regions for 4 s
(`n125_stale_history_pauses_healthy_region.py`). After a longer series, the pause would last up to 10 minutes.

**Cause.** A leader announces its survival once, and no tick made the score of the probations obsolete.

**Fix.** A new leader discards that score if the region has since committed the ticks of five probations: 10 s, plus five ticks. A lower threshold would
restart the count whenever a restarted node has missed a leader's announcement. A panic no longer consults that score.

That left failovers within those ticks. The leader that ends a series now repeats its announcement until then, at most every 100 ms, so a node learns it
as it returns. Its successor after a handover did not, so a follower with an open series now also sends it to each leader that it finds, which
answers with the newer history.

**Test.** `a_node_that_missed_the_end_of_the_crashes_pauses_no_region`, with failovers 1, 5 and 10 s after the return.
`a_node_that_missed_the_end_of_the_crashes_pauses_no_region_after_a_handover` failed before the last part.

**Cost.** Up to 20 small messages per second and region, for 10 s after a series of crashes. During a series, a few more per change of the leader or the voters.
