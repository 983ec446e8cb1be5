# N231: an emptied node hides an earlier recovery from the next one

**Found by** a model developer, comparing the manual's conditions for a lossless recovery with those of 0.2.0. It was reproduced only in virtual time.

**Symptom.** Nodes 2 and 1 stop, and a recovery continues the group on nodes 0 and 3. Node 0 stops, and node 3 gets an empty or old disk. Nodes 1 and 2 return, and
a second recovery, with node 0 declared stopped, discards the commands since the first. It needs no `--accept-data-loss`, and only names that condition.

**Cause.** Only node 0 knows of the first recovery, and it is silent.

**Open.** The survey equals that of a group whose voter on node 0 is lost in a power loss, beside a spare node 3. That recovery must need no accepted loss.
Distrusting every node that started without a view would refuse it whenever the operator has added a node first, and would miss an old disk.
If node 0's disk is really lost, two disks of the group are, which is outside the fault model. Otherwise, starting node 0 instead of recovering loses nothing.

**Test.** `recovery::histories::an_emptied_partner_does_not_hide_an_earlier_recovery` is expected to fail.

**Cost.** None.
