# L13: a restore left an account in transit to a missing region

**Found by.** An independent model tester of backups and restores.

**Symptom.** `restore_strands_carry_to_first_added_region.py`: the world's first addition overlapped a backup. In the
restored world, an account on its way there got 503 indefinitely.

**Cause.** At topology version 0, `restore` sent only the world's definition, and dropped the heirs and removed IDs that
it had derived from the cut.

**Fix.** It sends the topology whenever that differs from the definition's.

**Test.** `restore_at_topology_version_0_keeps_the_topology_of_the_backup`, which edits a backup's header instead of
racing the cut.

**Cost.** None.
