# N482: concurrent administrative requests without a key get 503

**Found by** an independent model tester of the probe for [S2](bug-S2-abandoned-requests-undo-changes.md), which caused it.

**Symptom.** Behind nginx with its defaults, 24% of the requests of 32 concurrent callers got 503. Before the probe, none did.

**Cause.** Each conflict with a concurrent change needs another probe, and a response has only 7 bytes that can be sent early.

**Reduced, and open.** [N481](bug-N481-unrequested-interim-response.md)'s backoff lowers the rate, and that entry has the figures. We kept the probe, because without it an
abandoned request can undo a later change, whereas this one can be repeated. Requests with a key, which both clients send, are unaffected.

**Test.** `http::probe::tests::a_request_can_make_eight_attempts` is expected to fail.

On a busier machine, 15 of 160 requests of 40 Node.js callers got 503.

**Closed in 0.4.0.** A request without a key now gets 400, so the probe and its test are gone; see [S2](bug-S2-abandoned-requests-undo-changes.md).
