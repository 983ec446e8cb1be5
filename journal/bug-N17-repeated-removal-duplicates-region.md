# N17: a repeated removal duplicated a region

**Found by.** An independent model tester of the operator's tools.

**Symptom.** `repeated_removal_duplicates_region.py`: a lossy recovery of the directory discarded a removal. Repeating
it created 1,000,000 gold, and audits balanced.

**Cause.** The directory listed the sealed region again, and the repeated change had a later position.

**Fix.** Heirs report their recent inheritances, and a recovered directory records those before it accepts a change. A
check in the heir would not have stopped a removal into another heir. An heir knows its last inheritance, and earlier
ones only while it retains their keys.

**Test.** `discarded_removal_cannot_be_repeated`.

**Cost.** That of N16, and a set of region IDs in an heir's reports.
