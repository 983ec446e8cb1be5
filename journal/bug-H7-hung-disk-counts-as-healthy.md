# H7: a node whose disk hangs counts as healthy

**Found by:** an independent model tester of replication.

**Symptom:** Beside a hung disk, `check-restart` approved a restart, after which every group stopped.

**Cause:** The node answered heartbeats, so it stayed a voter, and its own report called it healthy. Its answer to a rejoin
waits for a sync.

**Fix:** A replica whose disk is slower than another voter's is unhealthy (see `bug-H1`). The leader demotes it once a sync
has taken 10 s while the leader's disk is fast. The 1.5 s of a silent node would be too short: a disk that takes 2 s can
still stand in for a failed voter, and a demoted one cannot.

**Test:** `demotion::demotes_a_voter_whose_disk_hangs` in `zinc-flux-replication`, and
`health::a_hung_disk_is_unhealthy_and_does_not_block_a_rejoin`; both fail without the fix.
`demotion::keeps_every_voter_while_all_disks_are_slow` guards against needless demotions.

**Cost:** A voter whose syncs take over 10 s cannot stand in until it recovers. Its node is not replaced automatically. An
unapproved restart within the first 10 s still waits for the disk (K12).
