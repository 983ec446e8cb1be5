# L7: a removal in a restored world destroyed the region

**Found by.** An independent model tester of backups and restores.

**Symptom.** `removal_after_restore_destroys_region.py`: a world whose directory once had a lossy recovery was restored.
`region remove` then exited 0, 4,500 gold vanished, and the audit balanced.

**Cause.** The backup stored the directory's topology version, which the recovery had lowered, while each region kept
the position of its latest step. The heir took `Inherit` for a repeated step and confirmed it.

**Fix.** A restore starts at the greatest version of any region's step. An heir confirms a repeated `Inherit` only if it
names that region. That check alone would block the removal in worlds that 0.2.0 restored, and nothing identifies those,
so every world created in format 2 skips to version 1,000,000,000 before its next change. The same command fixes a
sibling: two lossy recoveries added one increment twice, and so repeated a version. Resetting the regions' positions was
rejected, because a border's ID is its version.

**Test.** `removal_conserves_units_after_the_restore_of_a_recovered_world`,
`change_after_two_recoveries_follows_every_discarded_one` and `heir_confirms_only_an_inheritance_that_it_executed`.

**Cost.** One directory command in format 3. Topology versions of worlds from 0.2.0 jump once.
