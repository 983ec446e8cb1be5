# N284: a late request for a lost offer ended a live one

**Found by** an independent model tester of the fixes of administrative requests (`n284_late_request_ends_live_offer.py`).

**Symptom.** A paused node or a proxy held one attempt of `POST /v1/regions/R/lost-offers`, and the retry ended the offer. The seller closed,
was created again and reused the ID. The attempt then ended the new offer as `offer_lost`. The buyer still held it, and `cancel_offer` got 409.

**Cause.** The fix of [S2](bug-S2-abandoned-requests-undo-changes.md) omitted this endpoint: it had neither a key nor a check of the connection.

**Fix.** It is a keyed change of the region, like `resume`. The Rust client sends a key.

**Test.** `lost_offers::a_late_copy_of_the_request_does_not_end_a_later_offer`, and one more case in `closure_that_the_server_has_not_read_*`.

**Cost.** One stored key per lost offer, and one more round trip without a key; unmeasured.
