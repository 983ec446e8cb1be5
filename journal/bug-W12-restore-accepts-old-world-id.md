# W12: `restore` accepted the backup's own world ID

**Found by.** An independent model tester of backups and restores.

**Symptom.** `restore_accepts_the_old_world_id.py`: old nodes joined the restored world and served old balances.

**Cause.** Nothing compared the two IDs, and no endpoint named a node's world ID before the world existed.

**Fix.** The status has `world_id`. A restore, and the import of an export, refuse an equal one.

**Test.** `restore_and_import_refuse_the_world_id_of_their_input`.

**Cost.** One field in `GET /v1/status`.
