# N184: a lossy recovery reuses the positions and versions of an uncommitted tail

**Found by** an independent model tester of client histories, whose checker saw two commands at one feed position.

**How it showed.** A leader that is cut off logs a command. The other two replicas commit a different one with the same position and version,
and are lost. After a recovery from the first, the discarded version matches the other value, and `skipped_ranges` omits the position
(`n184_recovery_reuses_positions_of_uncommitted_tail.py`).

**Cause.** The recovery commits the survivor's whole log, and the skip begins after it.

**Fix.** The survivor writes a record with its committed feed position and state version, in one batch with its new configuration. The next leader,
whichever replica it is, begins the skip there. It moves the tail's feed entries above the skip, and gives the entries that the tail wrote a new version,
also in parcels and deliveries. No frame or delivery leaves the region until that has committed. Dropping the tail would discard more acknowledged
commands, because a restarted replica's commit index lags.

**Failed attempt.** A position in the survivor's memory was lost if it restarted, or if another replica led first.

**Test.** `reused_numbers::recovery_from_an_isolated_leader_lists_every_discarded_position` and
`recovery_lists_every_discarded_position_although_its_survivor_restarts`, and the ledger's three `history::a_recovery_renumbers_` tests.

**Cost.** Three appended events and an optional section of snapshots. A delivered account raises the receiver's state version to the sender's current one.
A tail that the lost replicas did commit is renumbered too: its readers must go back, and its versions, which a retry and the feed's stored outcome still
name, get 409.
