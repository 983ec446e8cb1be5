# N19: Commands that got 503 on a stream raised no alert

**Found by** an independent model tester of operations.

**How it showed.** Fifty commands for a region without a quorum got 503 on a command stream, and no series of
`ZincFluxRequestsRefused` rose (`refused_commands_raise_no_alert.py`).

**Cause.** Only HTTP responses were counted. A stream has status 101, and a batch 200.

**Fix.** `http_responses_total` also counts each command of a stream or a batch that gets 429 or 503, so installed rules need no
change.

**Test.** `http::stream::metrics_count_the_unavailable_commands_of_streams_and_batches`. `.ci/alerts` checks that each of the 17
rules fires on its series; all did.

**Cost.** A lock per such command; unmeasured.
