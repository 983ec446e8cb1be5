# N145: the removal of a region whose ID 0.2.0 had used twice deleted its contents

**Found by** an independent model tester of [N74](bug-N74-upgrade-deletes-added-region.md)'s fix (`removal_deletes_readded_region.py`).

**Symptom.** After the upgrade, `region remove` of such a region waited 3 s for a neighbor, and then reported success. The heir had
received nothing, and later audits balanced.

**Cause.** N74's fix protected the region only while the topology listed it, which ends when its removal is accepted. Until that removal
had sealed the region, the directory took the first heir's report of the ID for its completion.

**Fix.** No report completes a pending removal that has lost no progress. One that precedes a lossy recovery needs the evidence of N74. A first fix
applied only once the directory had heard from every region, so an upgrade during the removal could still delete the region. Only the planner showed that;
one run with processes did not.

**Tests.** `earlier_inheritance_of_an_id_completes_no_pending_removal` and `upgrade_completes_no_removal_of_a_region_that_format_2_added_again`.

**Cost.** None.
