# N216: an export was not importable after the greatest region ID was used

**Found by** an independent model tester of the operator's tools (`n216_export_omits_removed_regions.py`). 0.2.0 does not have it.

**Symptom.** With regions 0, 2 and 99,999,999, `export` exited with 0, and the import refused the gap in the IDs. After the removal of
region 99,999,999 alone, the imported world would have accepted that ID again.

**Cause.** The export wrote `removed_regions` only if the next region ID differed from the number of regions. Above the greatest ID, the next one is the lowest unused.

**Fix.** It writes the field if any ID is removed or missing.

**Test.** `export_keeps_the_region_ids_of_a_world_that_has_used_the_greatest_one` failed without the fix.

**Cost.** None.
