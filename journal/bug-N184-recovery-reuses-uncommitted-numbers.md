# N184: a lossy recovery reuses the positions and versions of an uncommitted tail

**Found by** an independent model tester of client histories, whose checker saw two commands at one feed position.

**How it shows.** A leader that is cut off logs a command. The other two replicas commit a different one with the same position and version,
and are lost. After a recovery from the first, the discarded version matches the other value, and `skipped_ranges` omits the position
(`n184_recovery_reuses_positions_of_uncommitted_tail.py`).

**Cause.** The recovery commits the survivor's whole log, and the skip begins after it.

**Fix.** None; it is open for lack of time, and no patch was tried. Dropping the entries after the survivor's commit index would discard more
acknowledged commands, because a restarted replica's index lags. Keeping them needs new positions and versions for their commands.

**Test.** `reused_numbers::recovery_from_an_isolated_leader_lists_every_discarded_position` is expected to fail.
