# N72: a region that was added after a lossy recovery was deleted

**Found by** an independent model tester of backups and upgrades (`readded_region_is_deleted_after_recovery.py`).

**Symptom.** A lossy recovery of the directory discarded the addition and the removal of a region. A later addition took its ID, and was
deleted within a second, with an acknowledged command.

**Cause.** The directory left the ID unused, and then took the heir's report of it for a discarded removal of the new region.

**Fix.** The second fix of [N17](bug-N17-repeated-removal-duplicates-region.md) records every inherited ID as removed before a change is accepted.

**Test.** `discarded_removals_are_recorded_after_their_keys_have_expired`.

**Cost.** That of N17.
