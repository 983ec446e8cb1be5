# N510: the registry lacked an inherited account

**Found by** an independent model tester of [N278](bug-N278-removal-delivers-outdated-payload.md)'s fix, which introduced it.

**Symptom.** A sealed region waited for a stopped heir, and was recovered from a replica that lacked an account. The heir returned and inherited
that account, but lookups answered 404, transfers to it were refused, and another region created a second account with its ID.

**Cause.** The recovery rebuilt the registry. The rebuild read the recovered region, and the heir before the earlier payload arrived.
A complete shard ignores the pointer of an account without an entry, and the directory reset the registry only if it had read the recovered contents.

**Fix.** When the heir confirms, the directory asks the region for its number of lossy recoveries, with a linearizable read. It resets the registry if that has risen since
the request for the payload. Any later recovery begins its rebuild after the inheritance. Without an answer within 2 s, it resets
[the shards that have rebuilt](bug-N650-removal-blocks-all-lookups.md) since that request.

A first fix read that number from the region's latest report. If the directory was cut off during the recovery, the rebuild and the inheritance preceded the next report in 4 of 35 simulated runs.

**Tests.** In `outdated_payloads`, `lookup_finds_an_account_that_the_heir_inherits_after_a_rebuild` and `lookup_finds_an_account_that_the_heir_inherits_after_an_unreported_recovery`
fail without the fix. `removal_completes_if_its_region_stops_after_the_read_of_its_payload` shows that the removal does not need the answer.

**Cost.** One read per removal, and one field in its response. One more rebuild after such a recovery. A removal takes 2 s longer if its region loses its quorum after the read of its payload.
Between the first rebuild and the inheritance, the account is absent and its ID can be taken; `status` then names the duplicate.

| Alternative | Why it was not built |
|---|---|
| A region that is sealed again lists no accounts | A blocked or discarded removal would block every lookup and every new ID |
| A shard rebuilds if it lacks an inherited account | The heir may have closed that account, so a removal without a fault could cause rebuilds |
