# N651: no present region can replace the heir of a blocked removal

**Symptom.** This follows from the fix of [N560](bug-N560-replaced-removal-deadlocks.md). A removal is blocked, because its heir has become too small. A second removal waits for a delivery to the sealed region, and further changes
wait behind that one. `region remove` with another heir then gets 409 for each region that one of them involves, which in a small world is every region.

**Cause.** A replacement runs after every pending change that shares its heir, and would deadlock behind one that waits for the sealed region.

**Remedy.** Add a region without borders, which no pending change involves, and name it as the heir. The error says so. Freeing capacity in the first heir also works.

**Why it stays.** A replacement that overtook those changes would give the heir a later version than theirs, and the heir would then ignore their steps.

**Test.** `topology::heirs::replacement_is_refused_behind_a_removal_that_waits_for_its_region` checks the refusal and its text, and follows the remedy.
