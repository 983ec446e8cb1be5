# N123: A change that named a removed region had an unknown outcome

**Found by** an independent model tester of the fix for [N110](bug-N110-change-hides-unknown-outcome.md). No release has it.

**How it showed.** `link reconcile`, `region set-rate` and `region resume` exited with 3 and "the outcome of the request is unknown"
for a removed region, instead of with 2 (`repair_of_removed_region_is_unknown.py`). A script that retries on 3 would never end.

**Cause.** The client took every 410 for an expired key.

**Fix.** `region_removed` is a refusal, unless an earlier attempt of the call may have executed.

**Test.** `change_of_a_removed_region_is_refused_unless_an_earlier_attempt_may_have_executed`.

**Cost.** None.
