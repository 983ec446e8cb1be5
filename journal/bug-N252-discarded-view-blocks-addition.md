# N252: an addition never completed if a discarded region had had its ID

**Found by** a model developer, in the cluster harness, while testing [N140](bug-N140-rewound-addition-deletes-region.md). It was not reproduced with processes.

**Symptom.** A lossy recovery of the directory discarded an addition whose replicas were all lost. The next addition of that ID, which is
`next_region_id`, stayed in its staging permanently.

**Cause.** A node refuses to stage a region that its view lists, so that a late message cannot replace it. No update removes a discarded region from a view.

**Fix.** The request has the version of the directory's view, and only a newer view refuses it. Dropping such regions from the views was rejected, because
those that still serve need their routes until the directory has recorded them again.

**Test.** `id_of_a_discarded_region_without_a_replica_can_be_added_again` failed without the fix.

**Cost.** One field in the peer protocol.
