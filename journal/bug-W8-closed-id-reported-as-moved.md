# W8: a closed ID gets a stored `account_moved`

**Found by** an independent model tester of clients' histories (`closed_account_reported_as_moved.py`).

**Symptom.** The creation of a closed ID was refused with 409. Random runs also gave 200 to 17 transfers or offers whose recipient
was closed.

**Cause.** Four kinds of outdated evidence counted as proof that an account exists: an unacknowledged parcel, a forwarding record
after a failed search, the last region of a failed search, and the state of a deposed leader. `get_claim_status` used forwarding
records likewise, so `region add` could skip a closed ID with its balance.

**Fix.** A forwarding record decides a command only if it was uncommitted when the command arrived. Everything else needs a
completed search, whose last region confirms its leadership. A failed search gives 503.

**Test.** In `registry`: `retained_parcel_of_a_closed_account_decides_no_command`,
`retained_parcel_of_a_closed_account_admits_no_transfer`, `failed_search_for_a_closed_account_stores_no_result` and
`deposed_leader_does_not_confirm_a_closed_account`.

**Cost.** A command that names an account in an unreachable region gets 503. It got `account_moved` before, or 200 for a transfer,
if the account had moved there. Each transfer or offer to another region takes one more round trip, between that region's
replicas. Unmeasured.
