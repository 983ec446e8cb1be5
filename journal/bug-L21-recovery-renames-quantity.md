# L21: a new quantity took the units of a discarded one

**Found by.** An independent model tester of the operator's tools.

**Symptom.** `directory_recovery_renames_quantity.py`: after a lossy recovery of the directory, `quantity add sand`
turned 777 diamond into 777 sand.

**Cause.** The directory assigned the next ID of its own list, which regions already used.

**Fix.** After a lossy recovery, the directory reads missing quantities back from the regions. It assigns no ID until
every region's leader has reported with a view of the new history. Regions still do not compare names with a neighbor's
registry: no conflict arises now, and refusing one that 0.2.0 created would stop a border without a repair.

**Test.** `directory_reads_a_discarded_quantity_back_from_the_regions`.

**Cost.** After a lossy recovery of the directory, `quantity add` gets 503 until all regions have been reachable at one
time. Format 3 adds two directory commands and a field.
