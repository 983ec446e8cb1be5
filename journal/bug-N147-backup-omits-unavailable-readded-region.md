# N147: audits and backups omitted an unavailable region whose ID 0.2.0 had used twice (partly fixed)

**Found by** an independent model tester of [N74](bug-N74-upgrade-deletes-added-region.md)'s fix (`backup_omits_readded_region.py`).

**Symptom.** While such a region was down, `audit` balanced, and `backup` exited 0 without it.

**Cause.** A cut needs no report from a region that an heir names as its last inheritance. N74's fix made an exception only for a region that reports.

**Fix.** A cut requires every region whose removal had not been accepted when it began.

**Test.** `cut_is_incomplete_without_a_required_region_with_an_inherited_id`. Only the script covers the directory's call.

**Cost.** One set of region IDs per cut in progress.

**Open.** During its own removal, a cut can still omit such a region, if that is sealed or down and the first heir has inherited nothing since.
`cut_includes_a_sealed_region_with_an_inherited_id` is expected to fail.
