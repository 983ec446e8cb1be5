# N10: a node with an empty disk listed no tokens and no regions

**Found by** an independent model tester of the clients.

**Symptom.** An isolated node answered 200 with empty lists (`empty_node_lists_no_regions_or_tokens.py`).

**Cause.** The endpoints did not check that the view has a world.

**Fix.** The lists of regions and tokens answer 503 then. `status` (K24) already named the unreachable nodes instead of advising `init`.

**Test.** `http::retries::isolated_node_with_an_empty_disk_lists_nothing`.

**Cost.** None.
