# N176: a disk from the creation regrows a region beside nodes without a view

**Found by** an independent model tester of N156's fix. It showed in 4 of 4 runs, and not in one run of 0.2.0, so it is probably a regression.

**Symptom.** After N156's steps, each of the two other first nodes gets another new disk, and reaches only the first voter for 3 s. The initial
state then replaces the region's history. The disk faults come one at a time.

**Cause.** A restarted first voter took empty replies as proof that its group had never grown. A node without a view replies so, as does a replica
that awaits its first snapshot. Since K7's fix it then also raised its term, which made its configuration outrank the real one. H18's fix was not the cause.

**Fix.** No reply can be that proof, so the first voter never continues alone, and announces no configuration. It joins the grown group, or is deleted
by it. If the group has not grown, its creator supersedes it under H18's rule, so a disk from the creation can do nothing that an empty one cannot. That covers regions,
shards and the directory. An added region already got a new attempt. `region recover` restarts such a voter, which a recovery of 0.2.0 can also have left.

This replaces K7's repeated growth and N156's filter of probes. That filter held a second `Arc` of the view, so each update copied the whole view.

Rejected: ignoring probes on nodes without a view, which cannot cover the directory; and a permission from the directory, which could become outdated in a partition.

**Test.** `creation::a_disk_from_the_creation_does_not_regrow_a_group_beside_nodes_without_a_view` failed before the fix.
`creation::resumes_after_the_creator_of_a_group_restarts_in_any_step` checks that the creation completes.

**Cost.** If a node restarts in a group's first milliseconds, `init` uploads that region again within 3 s. If `init` has ended, it must be repeated.
A peer message gains a field. No stored format changes.
