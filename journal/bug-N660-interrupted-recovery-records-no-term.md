# N660: an interrupted `region recover all` records no term

**Found by** an independent model tester of the fix of [N231](bug-N231-emptied-node-hides-earlier-recovery.md). No release has it.

**How it showed.** `region recover all` printed that the directory and region 0 were recovered, and got SIGINT. The cluster file had no term, so a second recovery
beside an old disk discarded an acknowledged command, as in N231.

**Cause.** The command wrote all terms at its end.

**Fix.** Each term is synced before its group is printed. A request that is in flight at the signal still leaves none; that is the open part of N231.

**Test.** The process test `cluster_file_has_the_term_before_the_recovery_is_printed`.

**Cost.** One write of the cluster file per recovered group.
