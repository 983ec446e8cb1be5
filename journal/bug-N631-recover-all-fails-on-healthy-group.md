# N631: `region recover all` failed on a healthy group

**Found by** a model that repeated the process tests with disk stalls: `partitions::an_isolated_node_neither_reports_nor_recovers_a_live_majority` failed once.

**Symptom.** The command printed "not recovered: the group has a quorum and needs no recovery", and exited with 3. Nothing was changed.

**Cause.** It requests a recovery of each group for which the status has no leader, which includes a group in a handover. Every refusal counted as a failure.

**Fix.** That one refusal counts as no failure. After an attempt with an unknown outcome, it still does ([N122](bug-N122-recovery-hides-unknown-outcome.md)).
The command recognizes it by a shared constant, because a new problem code would break callers that expect `conflict`.

**Test.** `outdated_status::recovery_of_all_groups_skips_one_that_has_a_quorum`. The test that failed is unchanged.

During continuous moves, the command failed 176 of 1,370 times before the fix, and 0 of 1,767 after it.

**Cost.** The command also exits with 0 if a group's replicas all answer but cannot reach each other. It then refers to `status`, which lists that group.
