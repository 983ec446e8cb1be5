# N231: an emptied node hides an earlier recovery from the next one

**Found by** a model developer, comparing the manual's conditions for a lossless recovery with those of 0.2.0. An independent model tester reproduced it on real
processes (`n231_emptied_node_hides_earlier_recovery.py`).

**Symptom.** Nodes 2 and 1 stop, and a recovery continues the group on nodes 0 and 3. Node 0 stops, and node 3 gets an empty or old disk. Nodes 1 and 2 return, and
a second recovery, with node 0 declared stopped, discards the commands since the first. It needs no `--accept-data-loss`, and only names that condition.

**Cause.** Only node 0 knows of the first recovery, and it is silent.

**Fix for an emptied member.** A node that starts without a view marks its disk, and the survey counts a marked member like a silent one. The directory clears the mark
of a node that it did not know, and otherwise once every group has reported a leader 2.5 s later. So an operator may still add a node first. The release of
three voters ignores the mark, because only a lossy recovery can have replaced them, after which they must be emptied.

**Fix for an old disk, and for an emptied node that the reachable view lacks.** No reachable disk shows the first recovery, but its caller knows of it. A report has the
`term` in which the group continues. `region recover` stores it under `recovery_terms` in the cluster file, which `up` keeps, and sends it as `known_term` of the group's next recovery.
If the best reachable log precedes that term, the lost and silent nodes count as unverified. The recovery then needs the flag, and is a lossy one, which skips feed positions.

**Open for a caller without that term:** another copy of the file, a file that cannot be written, a first command that ended without its answer, or an HTTP caller that omits it. Take a second execution without the first recovery: a power loss destroys node 0 just
after node 1 has stopped, and node 3 merely restarts, or is new. Every reachable disk and message is the same in both, and the manual promises that the second
is recovered without an accepted loss. No earlier write helps: nodes 1 and 2 are down throughout, and the fault undoes all that node 3 wrote.
Refusing both would demand the flag whenever the remaining voter has restarted, and the flag keeps the same log.
If node 0's disk is really lost, two disks of the group are, which is outside the fault model. Otherwise, starting node 0 instead of recovering loses nothing.

Both refusals were tried. Counting every reachable node without a replica as silent, which is what remains after a power loss, failed 10 of the 43 recovery tests. Counting an emptied
node that the view lacks failed 3, among them the addition of a node before a recovery and the seeded schedules, in which no disk is emptied. Each demands an accepted loss where none is possible.
With a further running node on another machine, the first recovery has a third replica, which reveals it; a further silent one already requires the flag.

**Test.** In `recovery::histories`, `an_emptied_partner_does_not_hide_an_earlier_recovery` failed before the fix, and two tests guard the clearing of the mark.
`no_fault_of_a_partner_hides_a_recovery_from_a_caller_that_knows_its_term` and the process test `cluster_file_reveals_a_recovery_that_no_reachable_disk_shows` cover the term.
`recoveries_with_known_terms_restore_one_history` runs the seeded schedules with it. `a_partner_with_an_old_disk_does_not_hide_an_earlier_recovery` omits it, and is expected to fail.

**Cost.** A restart from one log needs `--accept-data-loss` if its voter has restarted, and two machines are silent or just emptied. The peer protocol gains a
directive and two fields. An emptied node stores one more value.
With a known term, the flag is also needed if the first recovery's survivor is lost before it had a partner, because an old disk of any node could hide one.
Two scripts of L2 therefore get a refusal of their second recovery. They pass with a cluster file without the terms, and with `--accept-data-loss`.
The HTTP API gains two optional fields, and `region recover` writes the cluster file.

**Closed in 0.4.0.** No group restarts from one voter under its world ID. `salvage::schedules::histories` runs the schedules.
