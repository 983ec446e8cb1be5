# N52: a recovery needs an accepted loss although no disk is old

**Found by** the simulator: seed 3010111 at `a065a68`, the only failure among the seeds 3,000,000 to 3,011,999.

**Symptom.** The leader is lost. The other voter restarts with a log that ends at 23, and the demoted replica's ends at 27. `region recover` refuses
without `--accept-data-loss`, so the simulated operator never releases the group. No data is lost.

**Cause.** The fix of N51 could not tell that voter from an old disk, whose missing entries may be committed. Restarting the demoted replica instead
would have let the two voters continue unaware.

**Fix.** The recovery does both. It first restarts the voter as a stranded one, and syncs: that ends its replica ID, so the lost voter cannot rejoin.
It then restarts the longest log, whose growth replaces the stranded voter. If it is interrupted between the two, the next recovery continues from the
stranded voter, which holds every commit unless its disk is old.

**What remains.** A voter that restarts without the entries of a demotion, which the demoted replica has received to their end, still needs `--accept-data-loss`. That
recovery keeps the longest log, and so every commit. The survey is the same if the voter's disk is old and the two voters had finished the demotion and committed more.
Stranding the voter is unsafe here: its log lacks what the leader committed with the demoted replica, and an interrupted recovery would continue from it.

**Test.** In `recovery::histories`, `a_restarted_voter_with_a_shorter_log_than_the_demoted_replica_needs_no_accepted_loss` failed before the fix.
`a_recovery_from_the_demoted_replica_erases_no_later_commit_of_the_voters` interrupts it in each step.
`a_restarted_voter_that_lacks_the_demotion_needs_no_accepted_loss` is expected to fail.

**Cost.** Such a recovery takes two more round trips and syncs. The peer protocol gains a request. No stored format changes.

**Closed in 0.4.0.** `region recover` accepts no loss any more, and `status` names either it or a salvage.
