# N390: a second lossy recovery deleted a region with a reused ID

**Found by** an independent model tester of the directory's recovery (`n390_unknown_heir_deletes_added_region.py`).

**Symptom.** A lossy recovery of the directory discarded three new nodes, and a removal into an heir on them. A later addition took the removed ID,
and the nodes returned with their data, against the recovery's advice. A second recovery deleted the new region with an acknowledged command. Audits balanced.

**Cause.** The directory believed an heir's report of an ID unless it knew of a later addition. A second recovery could discard that knowledge.

**Fix.** Wherever an ID can have been used twice, the ID alone deletes nothing. The directory needs one of these:

- The region reports that it is sealed for that heir.
- Every node has reported, and none has a replica.
- A node has a [record of a seal](bug-N278-removal-delivers-outdated-payload.md) for that heir, at a version that no step of the region exceeds. A region that took the ID again has only higher versions.

A first fix compared the heir's latest step with the directory's version. It still deleted the region if the recovery discarded any step of that heir, or the second addition.
The trigger is also narrower now: the directory [registers forgotten nodes again](bug-N73-backup-omits-blocked-region.md) if any other node has seen them.

**Tests.** Three `region_with_a_reused_id_survives_*` tests, and `replica_is_deleted_only_if_it_precedes_a_recorded_seal_and_no_node_is_silent`.
`second_recovery_records_the_discarded_removal_of_a_listed_region` covers the opposite case.

**Cost.** After a second lossy recovery, a region whose addition and removal were both discarded counts as removed only once every node has reported.
If all records of its seal are lost too, its outdated replica is kept, as in N278's open case. Two fields in a node's report.
