# S2: abandoned requests undid later changes

**Found by** independent model testers of the clients and of operations, and a model review.

**Symptom.** A resumed node admitted a removed node, reverted a tick rate, and deleted a newer token (`delayed_requests_undo_later_changes.py`,
`paused_node_reverts_tick_rate.py`, `delayed_revocation_deletes_new_token.py`).

**Cause.** That of [S1](bug-S1-revoked-token-returns.md).

**Fix.** Node states, moves, quantities and revocations use the directory's keys. Tick rates and `resume` must work without the directory, so
`Event::RequestKey` stores theirs in the region's key table.

The third script sends no key, and requiring one would break every such program. The first fix read from the executing group, and dropped
the request if its caller had left by then. A fault between that read and the commit still let it run late. The read now returns a
revision, which changes with each administrative request and each leader, and the change applies only at that revision. Otherwise the node
reads again, which again needs a connected caller.

A recovery has no quorum to store a key. Its revision is the last entry of the replica that it keeps. A reconciliation of deliveries
uses the directory's revision. That of a link, and a rebuild of the registry, only need a caller that outlasts one read; a late one changes
no balance and undoes no change.

**Open.** If the node does not see the connection close, as behind a proxy or a partition, it receives the same bytes as from a caller who
sends a new request. No server can tell these apart without a key. Both clients send one, except for recoveries, reconciliations and
scans. `attempt_without_a_key_that_a_proxy_delays_undoes_no_later_change` is expected to fail.

A paused node can also run such a request without any proxy: `delayed_revocation_deletes_new_token.py` deleted a token in 4 of 16 runs at `09221b7`, and in
6 of 24 at `7768863`. We suspect that the revision can arrive before the server reads the end of the connection, and have not tried a fix for that.

**Test.** `request_keys::late_copies_neither_admit_a_removed_node_nor_pin_a_region`, `request_keys::late_copy_does_not_revert_a_tick_rate`,
`request_keys::conditional_*`, `http::retries::abandoned_attempt_without_a_key_is_not_submitted`, and `redelivery`.

**Cost.** One event variant in format 3. A request without a key takes one more round trip. A recovery probes twice, so it
waits 6 s for lost nodes instead of 3 s. Other times are unmeasured.

**A wrong first test.** It abandoned the request with a client timeout, and failed 1 of 64 runs. That client closes its socket in a background
task, which the test's thread blocked while it started the other nodes. The caller was thus still connected, and the revocation was right. Blocking
for 2 s more failed 16 of 16 runs. The test now closes the socket itself and waits for the node's end of it, and passed 400 of 400 runs under load.
A review found that this version also passed if the server ignored the end of the connection, because it then waited for the 503. The test now
requires an attempt that ends without an answer. With `half_close(true)` in the server it failed 3 of 3 runs, and the first version 1 of 3.
