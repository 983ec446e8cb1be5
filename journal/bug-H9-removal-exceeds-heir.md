# H9: a removal that did not fit its heir left the region sealed

**Found by** an independent model tester of topology changes and audits (`removal_exceeds_heir_capacity.py`).

**Symptom.** The removal was accepted, the heir refused `Inherit` forever, and the region's accounts got 503.

**Cause.** The directory compared only the account counts of lagging reports, and a change could not be revised.

**Fix.** The directory reads both regions' sizes before it accepts a removal. They can still grow, so a blocked removal can be
repeated with another heir. The first heir commits beforehand that it has not inherited the region and ignores that change's steps.
The replacement is a new change, because the new heir may have executed later versions.

The first version checked every removal. That refused one whose region's addition preceded it in the log, and two existing tests
failed. Without a lossy recovery, such a removal now skips the check.

**Test.** `topology::heirs`; both tests failed without the fix.

**Cost.** A removal takes one more round trip, or 1 s if a region is unreachable. Format 3 gains one directory command and two
region events.
