# N560: a removal with a new heir and an earlier removal wait for each other

**Found by** an independent model tester of clients' histories.

**Symptom.** No fault. The removal of S was blocked by a full heir, and a player was carried from R to S. `region remove R --into Y` and then
`region remove S --into Y` were both accepted, and neither completed, also after a restart of all nodes. The accounts of both regions got 503,
and neither removal could get another heir.

**Cause.** A replacement gets a new version, so it runs after every pending change that shares its heir. The removal of R waits for its delivery to
S, which only the heir of S acknowledges.

**Fix.** The directory refuses a replacement that would wait, directly or through other changes, for a removal or an addition with accounts. It
decides when it applies the entry, so a concurrent change cannot pass the check. Running the replacement first is impossible, because the heir
would then ignore the steps of the earlier version.

**Test.** `topology::heirs::replacement_is_refused_behind_a_removal_that_waits_for_its_region`.

**Cost.** A new log entry variant of format 3; the earlier one replays as before. Some replacements that would have completed get 409, and need another
heir or a later attempt. If a removal is queued behind the blocked one, that can exclude every region, so the error suggests a new one.
