# N147: audits and backups omitted an unavailable region whose ID 0.2.0 had used twice

**Found by** an independent model tester of [N74](bug-N74-upgrade-deletes-added-region.md)'s fix (`backup_omits_readded_region.py`).

**Symptom.** While such a region was down, `audit` balanced, and `backup` exited 0 without it.

**Cause.** A cut needs no report from a region that an heir names as its last inheritance. N74's fix made an exception only for a region that reports.

**Fix.** A cut requires every region whose removal had not begun its last phase when the cut began, because later steps are behind its marker.
In that phase, only the removal's heir can stand for the region. If that heir named the ID before, or has not reported to the directory, or the
directory is recovering, the ID proves nothing in a world of format 2, and the cut is incomplete. A restore deletes such IDs from the heirs.
A first fix required only the regions whose removal had not been accepted, which left the whole removal open.

**Tests.** `cut_is_incomplete_without_a_required_region_with_an_inherited_id`, `cut_includes_a_sealed_region_with_an_inherited_id`,
`cut_is_incomplete_if_an_heir_may_hold_either_region_with_an_id` and `restored_heir_names_no_region_of_the_restored_world`.

**Cost.** Three collections of region IDs per cut in progress. While a removal into the earlier heir of its ID is blocked, cuts are incomplete.
