# N510: the registry lacked an inherited account

**Found by** an independent model tester of [N278](bug-N278-removal-delivers-outdated-payload.md)'s fix, which introduced it.

**Symptom.** A sealed region waited for a stopped heir, and was recovered from a replica that lacked an account. The heir returned and inherited
that account, but lookups answered 404, transfers to it were refused, and another region created a second account with its ID.

**Cause.** The recovery rebuilt the registry. The rebuild read the recovered region, and the heir before the earlier payload arrived.
A complete shard ignores the pointer of an account without an entry, and the directory reset the registry only if it had read the recovered contents.

**Fix.** When the heir confirms, the directory also resets the registry if the region has reported a lossy recovery since the request for its payload.

**Test.** `outdated_payloads::lookup_finds_an_account_that_the_heir_inherits_after_a_rebuild` fails without the fix.

**Cost.** One more rebuild in that case. Between the first rebuild and the inheritance, the account is absent and its ID can be taken; `status` then names the duplicate.
The fix relies on the region's report, so it misses a recovery that the directory has not heard of when the heir confirms.

| Alternative | Why it was not built |
|---|---|
| A region that is sealed again lists no accounts | A blocked or discarded removal would block every lookup and every new ID |
| The directory asks the region after the inheritance | Every removal would need the region's quorum once more |

That remainder is reasoned. One attempt to show it, with the region's nodes cut off from the directory's, found the account, so it has no test.
