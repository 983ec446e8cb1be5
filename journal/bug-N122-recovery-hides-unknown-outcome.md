# N122: A recovery that had run could look as if it had no effect

**Found by** an independent model tester of the fix for [N110](bug-N110-change-hides-unknown-outcome.md).

**How it showed.** The operator's link failed before the response to `region recover`. The region was recovered, but the error was a
plain `Transport`, which means no effect (`recovery_hides_unknown_outcome.py`).

**Cause.** The client first tries a recovery without probing silent nodes. It discarded that request's `OutcomeUnknown`, and returned
the error of the following status read.

**Fix.** After an unknown outcome, every later error of the call is wrapped in `OutcomeUnknown`.

If the link returned within the timeout, the retry got 409 "has a quorum and needs no recovery", which the client took for a refusal of
all attempts. That holds only for a 409 that is stored under a key, and a recovery has no quorum that could store one. A repair's 409 after
an attempt that may have executed is now an unknown outcome too. Success would be a guess, because a quorum can return by itself.
Ordinary refusals come from the dry run that precedes the repair, which has no effect.

**Test.** `recovery_keeps_the_unknown_outcome_of_its_first_request` and `conflict_after_a_lost_response_to_a_repair_is_no_refusal`.

**Cost.** None.
