# L4: the registry loses an account that is created and carried at once

**Found by** an independent model tester of trades (`new_account_lost_by_registry_after_carry.py`).

**Symptom.** Without a fault, about 90 of 100 such accounts got 404 from a lookup, and a credit elsewhere created the ID again.

**Cause.** A concurrent transfer's search began at the leader's uncommitted forwarding record. The registry's grant led back to
the same region, whose committed state lacked the account, so the search ended with `Absent`. The leader took that as proof that
the record was obsolete, and dropped it before any report.

**Fix.** A search drops a record only on a grant, whose trace commits a barrier. An uncommitted carry needs no search: nothing can
have closed its account.

Stored shards may already lack accounts. A leader therefore accepts no reset that format 2 logged, and proposes the new
`Initialize` entry, which rebuilds the shard once. Its flag is in a snapshot trailer, so old snapshots and entries replay as
before. IDs that were created twice then appear in `status`.

**Test.** `registry::search_during_an_uncommitted_creation_and_carry_keeps_the_account_registered` and
`shard_of_format_2_needs_one_rebuild`. The seeded `registry_equals_the_regions_accounts_at_quiescence` fails at seed 4 without the
fix. The first versions of the two cluster tests used slow disks, and passed without the fix. The bug showed only once the record
waited for a tick.

**Cost.** After the upgrade, IDs cannot be created, or looked up without a hint, until every region has answered once. The shard
log and snapshot change in format 3.
