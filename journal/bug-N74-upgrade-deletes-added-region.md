# N74: the upgrade deleted a region whose ID 0.2.0 had used twice

**Found by** an independent model tester of backups and upgrades (`upgrade_deletes_readded_region.py`).

**Symptom.** 0.2.0 ran the steps of [N72](bug-N72-recovery-deletes-added-region.md), and the new region served. The upgrade deleted it.

**Cause.** The heir of the first region still named the ID. The directory took that for a discarded removal, and a cut's list of regions
omitted the ID too.

**Fix.** If a change was accepted after the latest lossy recovery, a listed region counts as removed only once it reports that it is
sealed. A cut lists every region that reports unsealed.

**Tests.** `region_that_format_2_may_have_added_again_is_not_removed` and `cut_includes_an_unsealed_region_with_an_inherited_id`.

**Cost.** The upgrade no longer repairs a world of 0.2.0 that has a discarded removal, no replica of that region, and a later change. Its
audits stay incomplete, as in 0.2.0, and topology changes get 503.

**Open.** A further lossy recovery of the directory deletes such a region.
`region_that_format_2_added_again_survives_a_further_recovery` is expected to fail. It calls the planner, because the cluster harness cannot write format 2.
