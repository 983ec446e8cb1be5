# N131: a rewound addition never completed, and every backup failed

**Found by** an independent model tester of the fix to [N17](bug-N17-repeated-removal-duplicates-region.md), with random changes and lossy
recoveries (`rewound_addition_of_removed_region_blocks_backups.py`).

**Symptom.** A lossy recovery of the directory discarded the end of an addition, and the later removal of its region or of that region's
neighbor. The addition stayed incomplete, so `backup` and `export` exited with 3 permanently.

**Cause.** The addition repeated its steps at the removed region, or staged that again.

**Fix.** A removal begins only after the earlier changes of its region are complete, so a change omits the regions that the view has as removed.

**Test.** `topology::recoveries::rewound_addition_completes_without_its_removed_region` and `_neighbor` rewind to each phase. Both failed without the fix.

**Cost.** None.
