# K14: a one-node world loses acknowledged commands undetected

**Found** in the manual's limits.

**Symptom and cause.** A damaged last batch looked like a torn one and was discarded, although it had been acknowledged. An old
copy of the disk has the same effect.

**Fix.** For damage, [the end file of L15](bug-L15-missing-segment.md), at its cost. The third case of
`refuses_a_log_that_lacks_its_last_acknowledged_batches` (storage) flips one bit of the last batch.

**Open: an old copy of the whole directory.** It is bit for bit the directory of a node that was stopped when the copy was made,
and that node must start. Only state outside the directory could tell them apart, and a one-node world has none.
`a_one_node_world_with_an_old_disk_omits_no_acknowledged_command` is expected to fail.
