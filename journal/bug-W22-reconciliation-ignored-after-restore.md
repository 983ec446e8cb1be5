# W22: a restored world ignored `link reconcile-deliveries`

**Found by.** An independent model tester of backups and restores, and one of the operator's tools.

**Symptom.** `restored_world_ignores_delivery_reconciliation.py`, `reconcile_deliveries_ignored_after_restore.py`: the
command exited 0, and audits kept failing.

**Cause.** A restore restarts epochs at 0, but kept the epoch of the latest reconciliation, up to which a region ignores
requests.

**Fix.** The restore resets it, and destructures the state exhaustively, so that each new field needs a decision. In a
world that is already restored, the leader disregards a value above its own epoch.

**Test.** `restored_region_reconciles_deliveries_at_an_epoch_of_the_old_world`.

**Cost.** None.
