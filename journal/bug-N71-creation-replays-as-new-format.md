# N71: a world of format 2 replayed as one of format 3

**Found by** an independent model tester of backups and upgrades (`upgraded_restore_blocks_removal.py`).

**Symptom.** 0.2.0 had restored a world whose directory once had a lossy recovery. After the upgrade, `region remove` sealed a region forever.

**Cause.** The version skip of [L7](bug-L7-removal-after-restore.md) applies to worlds of format 2. The entry that creates a world stored
the format of the binary that applied it, so only a directory with a snapshot of 0.2.0 still said 2.

**Fix.** The stored entries mean format 2, as in 0.2.0. The new entry holds its format.

**Test.** The end of `format_fixtures::history::data_directories_replay_to_the_recorded_responses`.

**Cost.** One directory command in format 3.
