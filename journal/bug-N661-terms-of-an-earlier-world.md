# N661: the recovery terms of an earlier world block a restored one

**Found by** an independent model tester of the fix of [N231](bug-N231-emptied-node-hides-earlier-recovery.md). No release has it.

**How it showed.** A world was recovered, and later restored on nodes with a new `world_id` and the same cluster file. After two nodes stopped in turn,
`region recover all` refused every group, and demanded `--accept-data-loss`.

**Cause.** The new world's logs preceded the old world's terms.

**Fix.** A key of `recovery_terms` begins with the world ID. A world that is created again with the same ID still gets the refusal, which loses nothing, until the field is deleted.

**Test.** `a_term_is_known_only_in_its_world`.

**Cost.** None.
