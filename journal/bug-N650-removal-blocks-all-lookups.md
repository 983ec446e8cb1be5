# N650: a removal whose region was down blocked all lookups

**Found by** an independent model tester of the fix of [N510](bug-N510-registry-lacks-inherited-account.md), on real processes.

**Symptom.** A region was removed while its heir was down. Its nodes stopped, and the heir returned. Lookups, transfers and new accounts of the healthy regions
then got 503 until those nodes returned. No group had a lossy recovery.

**Cause.** The removed region did not answer the request for its recoveries, so the directory reset the registry. That rebuild waited for the other regions on the stopped nodes.

**Fix.** Only a rebuild can miss the inherited accounts. Before it requests the payload, the directory notes the latest reset of each complete shard.
Without an answer, a shard discards its entries unless that reset is still its latest. It decides when it applies the entry, so an outdated report can only cause a needless rebuild.

**Tests.** In `outdated_payloads`, `lookup_needs_no_other_region_if_a_removed_region_stops_before_its_inheritance` fails if every shard resets,
and `lookup_finds_an_inherited_account_if_its_recovered_region_stops` if none does.

**Cost.** One field in a shard's status, one request, and one variant in a shard's log of format 3.
