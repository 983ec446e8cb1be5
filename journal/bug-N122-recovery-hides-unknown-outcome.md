# N122: A recovery that had run could look as if it had no effect

**Found by** an independent model tester of the fix for [N110](bug-N110-change-hides-unknown-outcome.md).

**How it showed.** The operator's link failed before the response to `region recover`. The region was recovered, but the error was a
plain `Transport`, which means no effect (`recovery_hides_unknown_outcome.py`).

**Cause.** The client first tries a recovery without probing silent nodes. It discarded that request's `OutcomeUnknown`, and returned
the error of the following status read.

**Fix.** After an unknown outcome, every later error of the call is wrapped in `OutcomeUnknown`.

**Open.** If the link returns within the timeout, the retry gets 409 "has a quorum and needs no recovery", which the call returns as a
refusal. The message is true, but the report is lost. A recovery has no quorum that could store a key.

**Test.** `recovery_keeps_the_unknown_outcome_of_its_first_request`. `.ci/known-bugs N122` shows the open case.

**Cost.** None.
