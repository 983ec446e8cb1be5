# N82: one unavailable recipient failed the other transfers and creations of its batch

**Found by** an independent model tester of the registry (`unavailable_recipient_fails_batch.py`).

**How it showed.** A batch had a local command and a transfer to a region that was down. Its transfers to serving regions, and
its creations, got 503 `account_unresolved` in every attempt.

**Cause.** A batch's searches answered together, after the slowest had timed out in 3 s. Such a batch waits only 0.5 s.

**Fix.** At its deadline, the batch takes the results that have arrived. They are removed from the pending response, so no grant is
used twice, and later grants still serve the retry. Ending the searches at the deadline was rejected: on a slow network, a creation would
then never get its grant.

**Test.** `registry::recipient_in_a_silent_region_fails_no_other_command_of_its_batch` fails without the fix.

**Cost.** One request within the node for each batch that reaches its deadline. The batch still waits as a whole.
