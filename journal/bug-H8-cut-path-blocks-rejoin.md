# H8: with one cut path, approved restarts stop groups

**Found by:** independent model testers of replication and of operations.

**Symptom:** With one path cut, `status` had no problem and `check-restart` passed. One stop, or two restarts, then stopped
every group.

**Cause:** Health was self-reported, and reports pass a cut through relays. A rejoin needs a direct path to every other
voter, so the first restarted replica waited forever. It was never demoted, because one follower reached its node.

**Fix:** The leader's view is part of health (see `bug-H1`), and the restart check fails on any cut between voters. The
leader demotes a voter whose rejoin has waited for 1.5 s. If the leader is behind the cut, the other follower asks that voter
and confirms.

**Test:** `demotion::demotes_a_voter_whose_rejoin_waits_behind_a_cut_path` and
`health::a_voter_that_its_leader_cannot_reach_is_unhealthy`; both fail without the fix.

**Cost:** Two more peer messages, one of which repeats during a cut. The check refuses every restart in a replica set with a
cut path.
