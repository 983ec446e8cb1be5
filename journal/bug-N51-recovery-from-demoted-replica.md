# N51: a lossless recovery from a demoted replica erases later commands

**Found by** an independent model tester of clients' histories. 0.2.0 has it too.

**Symptom.** One of two voters crashed as the demoted replica caught up. `region recover` reported no loss, the demoted node was cut off,
and the crashed one returned. Commands that then got 200 vanished when the partition ended (`recovery_from_demoted_replica_erases_commands.py`).
Under load, borders halted and accounts existed twice. No disk was damaged.

**Cause.** The recovery restarted the longest log of any replica, here the learner's. That invalidated neither voter, so the two
served until the learner's higher term deleted their replicas.

**Fix.** It restarts a replica that votes in both its committed and its latest configuration, and whose log holds every commit. A returning
node must rejoin through that replica, whose ID the restart ends. A learner's further entries were not committed. That argument fails for an old disk,
so a restarted voter with the shorter log needs `--accept-data-loss`, and the longest log is then kept.
[N52](bug-N52-recovery-needs-accepted-loss.md) has removed that need.

**Test.** In `recovery::histories`, `a_recovery_in_every_step_of_a_return_erases_no_later_commit_of_the_voters` failed before the fix.
`a_recovery_in_every_step_of_a_return_loses_nothing` and `a_recovery_keeps_the_commits_of_a_demoted_replica_that_an_old_voter_lacks` guard the choice.
300 random schedules of crashes, moves and partitions missed the bug, so that test was not kept.

**Cost.** A recovery needs `--accept-data-loss` in the case above, and if no reachable replica with every commit votes in both configurations.
No format, protocol or data path changes.
