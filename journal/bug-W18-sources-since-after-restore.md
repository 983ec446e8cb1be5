# W18: `sources --since` counted the history before a restore

**Found by.** An independent model tester of backups and restores.

**Symptom.** `sources_since_ignored_after_restore.py`: 1,000,007 instead of 7.

**Cause.** The command took epoch 1 for the start of the totals, but a restore resets epochs and keeps totals.

**Fix.** It always subtracts the closest audit. That alone would omit the commands before a world's first audit, so the
first audit now precedes the world's start.

**Test.** `first_audit_of_a_restored_world_has_the_sources_of_the_backup`.

**Cost.** One audit during each creation (unmeasured). The list of audits begins at epoch 0.
