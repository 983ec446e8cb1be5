# N155: a second lossless recovery after an interrupted promotion erases commands

**Found by** an independent model tester of N51's fix.

**Symptom.** The leader crashed during a promotion, and a recovery restarted the promoted replica just as that was cut off. The crashed node
returned, and a second recovery released the two old voters without any declaration. Their commands vanished when the partition ended
(`second_recovery_after_promotion_erases_commands.py`).

**Cause.** In a joint configuration, two running voters can be no quorum, so one is restarted while the other keeps running unaware. The second
survey took that running voter as proof that no recovery had happened.

**Fix.** If a reachable voter has a joint configuration, a release needs every silent node declared stopped, and `--accept-data-loss` if those
are on two machines. Choosing the other survivor would only move the problem, once both hold the entry that ends the joint configuration.

That missed a joint configuration that ends afterwards, which is [N175](bug-N175-recovery-after-unannounced-commit.md).

**Test.** `recovery::histories::a_second_recovery_releases_no_history_that_a_running_node_has_replaced` failed before the fix.

**Cost.** The declarations above, only for a group that stopped within a change of its voters. No format or protocol changes.
