# N390: a second lossy recovery deleted a region with a reused ID (partly open)

**Found by** an independent model tester of the directory's recovery (`n390_unknown_heir_deletes_added_region.py`).

**Symptom.** A lossy recovery of the directory discarded three new nodes, and a removal into an heir on them. A later addition took the removed ID,
and the nodes returned with their data, against the recovery's advice. A second recovery deleted the new region with an acknowledged command. Audits balanced.

**Cause.** The directory distrusted the heir's report of the ID only if it had accepted a change since its latest recovery.

**Fix.** It also distrusts the report if it has accepted a change since an earlier recovery, and the heir has executed no step that the directory lacks.
A discarded removal of a listed region always leaves such a step.

**Tests.** `region_with_a_reused_id_survives_a_second_recovery` failed without the fix. `second_recovery_records_the_discarded_removal_of_a_listed_region` covers the opposite case.

**Cost.** None in the format or the protocol.

**Open.** The region is still deleted if the second recovery discards a step of that heir, because an heir does not store when it inherited an ID.
`region_with_a_reused_id_survives_a_discarded_step_of_the_first_heir` is expected to fail. By reading, the same holds if the recovery discards the second addition.
