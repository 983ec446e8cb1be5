# N287: a late reconciliation of deliveries hid a later loss

**Found by** an independent model tester of the fixes of administrative requests (`n287_late_reconciliation_hides_later_loss.py`).

**Symptom.** A proxy held one attempt of `link reconcile-deliveries` until after the next lossy recovery. It then logged that loss as a
sink, and audits balanced although no operator had accepted it.

**Cause.** The client sent neither a key nor a revision, so this was the remainder of [S2](bug-S2-abandoned-requests-undo-changes.md). A reconciliation
did not change the directory's revision either.

**Fix.** It does now. The endpoint has a dry run that returns the revision, and the Rust client uses it like those of the other repairs.
A key would have needed a stored result, and the directory stores none for an audit.

**Test.** `http::retries::reconciliation_of_deliveries_outdates_*`, and one more case in `conflict_after_a_lost_response_*`.

**Cost.** A reconciliation that logs something takes two audits. The endpoint ignored its body, and now refuses unknown fields.
