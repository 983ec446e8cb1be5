# N30: a disk that hangs after a common stall counts as healthy

**Found by** an independent model tester of recovery and health, with the siblings below.

## Symptom

All disks blocked for 0.6 s and one stayed blocked. 20 s later the status was healthy, the restart check passed, and that restart
stopped every region (`hung_disk_hidden_by_common_stall.py`).

## Causes and fixes

| Symptom | Cause | Fix |
|---|---|---|
| The above | A peer was faster only if it had had no slow sync since the hung one began, which never becomes true again | While the sync is in flight, 2 s of fast syncs suffice |
| Some groups demote the disk late or never | The follower took its readiness for reported when it was attached to a reply that waited for the hung sync. A lost report was repeated only in an idle group | A held message reports nothing, and the report repeats every 2 s |
| The restart check passes in the first second of a hang, and on an idle disk | It read only past measurements | Each partner must finish a new sync within 3.5 s |
| The node is never replaced | Only silence made the directory evacuate a node | So does a sync of 10 s beside a faster disk. A large batch gets 1 s per 10 MiB more, or each receiver of a large snapshot would be evacuated in turn |
| The handover from a slow disk rewinds deferred flow | Replication moved the leadership without the region, which had no chance to log a checkpoint | The node begins planned handovers, and replication waits 100 ms for them |
| The only voter of a recovery is ready | Readiness did not ask whether the group may commit | It requires two voters |

We first suspected that idle partners have no sync to compare with. In the harness, idle groups demoted within 11 s even before
the fix (`idle_groups_demote_a_hung_disk`); the late demotion was the held report, which the first test below exposed.

## Test

These failed before their fixes: in `health::disks`, `a_disk_that_hangs_after_a_common_stall_is_unhealthy`,
`a_hung_disk_is_demoted_although_its_first_reports_are_lost`, `the_restart_check_fails_as_soon_as_the_disk_of_a_partner_hangs`,
`a_leader_whose_disk_hangs_hands_over_its_deferred_flow` and `the_replicas_of_a_hung_disk_are_replaced`; and `health::the_only_voter_of_a_recovery_is_not_ready`.

## Cost

A passing restart check takes one more round trip and a sync on each partner, and fails if syncs take over about 1.75 s under load. The peer
protocol has a new request. The directory and the registry leave a slow disk 100 ms later. No stored format changes. The data path is unmeasured; it gains one comparison per message.
