# N184: a lossy recovery reuses the positions and versions of an uncommitted tail

**Found by** an independent model tester of client histories, whose checker saw two commands at one feed position.

**How it showed.** A leader that is cut off logs a command. The other two replicas commit a different one with the same position and version,
and are lost. After a recovery from the first, the discarded version matches the other value, and `skipped_ranges` omits the position
(`n184_recovery_reuses_positions_of_uncommitted_tail.py`).

**Cause.** The recovery commits the survivor's whole log, and the skip begins after it.

**Fix.** The survivor notes its feed position and state version before it commits the tail. Its first record begins the skip there, moves the tail's
feed entries above the skip, and gives the entries that the tail wrote a new version. Dropping the tail would discard more acknowledged commands,
because a restarted replica's commit index lags.

**Test.** `reused_numbers::recovery_from_an_isolated_leader_lists_every_discarded_position`, which fails without the fix, and the ledger's
`history::a_recovery_renumbers_the_tail_that_it_commits`.

**Cost.** One appended event. A tail that the lost replicas did commit is renumbered too: its readers must go back, and its versions, which a retry and the
feed's stored outcome still name, get 409.

**Not covered.** The position is only in memory, so it is lost if the survivor restarts, or another replica leads, before that record. An account that
the tail carries away keeps its versions (`history::a_recovery_renumbers_the_entries_of_an_account_that_its_tail_carries` is expected to fail).
