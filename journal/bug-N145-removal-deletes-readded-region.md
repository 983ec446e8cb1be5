# N145: the removal of a region whose ID 0.2.0 had used twice deleted its contents

**Found by** an independent model tester of [N74](bug-N74-upgrade-deletes-added-region.md)'s fix (`removal_deletes_readded_region.py`).

**Symptom.** After the upgrade, `region remove` of such a region waited 3 s for a neighbor, and then reported success. The heir had
received nothing, and later audits balanced.

**Cause.** N74's fix protected the region only while the topology listed it, which ends when its removal is accepted. Until that removal
had sealed the region, the directory took the first heir's report of the ID for its completion.

**Fix.** Once the directory has heard from every region, no report completes a pending removal in any phase.

**Test.** `earlier_inheritance_of_an_id_completes_no_pending_removal`.

**Cost.** None.
