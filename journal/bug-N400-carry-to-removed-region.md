# N400: a carry to a removed region gets 200

**Found by** an independent model tester of clients' histories.

**Symptom.** Without a fault, 50 of 80 carries that followed the response to `region remove` got 200 instead of 409 `unknown_region`.
Their accounts arrived at the heir.

**Cause.** The directory answered in the step that committed the removal, before the regions' leaders had that view.

**Fix.** After a removal, the directory answers callers of complete changes once every live node has reported that view, or after 0.5 s.

**Test.** `topology::late_carries::removal_is_acknowledged_after_distant_nodes_have_its_view`.

**Cost.** The response waits for one report of each node, and for 0.5 s if one has just failed.

**Open.** A leader that gets the view later, as in a partition, still accepts the carry, and the heir receives the account. Refusing it
would make every distant carry need the directory, or every removal need all nodes. A wait of up to 2.5 s, until a failed node is no
longer live, broke seven tests that require a removal within 1 s. The expected failure is
`partitioned_region_refuses_a_carry_to_a_removed_region`.
