# S2: abandoned requests undid later changes

**Found by** independent model testers of the clients and of operations, and a model review.

**Symptom.** A resumed node admitted a removed node, reverted a tick rate, and deleted a newer token (`delayed_requests_undo_later_changes.py`,
`paused_node_reverts_tick_rate.py`, `delayed_revocation_deletes_new_token.py`).

**Cause.** That of [S1](bug-S1-revoked-token-returns.md).

**Fix.** Node states, moves, quantities and revocations use the directory's keys. Tick rates and `resume` must work without the directory, so
`Event::RequestKey` stores theirs in the region's key table.

The third script sends no key, so no server can tell its retry from a new request. Requiring a key would break every such program. The node
now reads from the executing group first, and the HTTP server drops the request if its caller has left by then. That covers a node that is
paused or cut off when the request arrives. It does not cover a fault that begins between that read and the commit, or a proxy that keeps the
connection open; only a key does.

Recoveries, reconciliations and registry scans take no key. A recovery has no quorum to store one, and is refused once its group has one.

**Test.** `request_keys::late_copies_neither_admit_a_removed_node_nor_pin_a_region`, `request_keys::late_copy_does_not_revert_a_tick_rate`,
`http::retries::abandoned_attempt_without_a_key_is_not_submitted`, and `redelivery`.

**Cost.** One event variant in format 3. A request without a key takes one more round trip. Time is unmeasured.

**A wrong first test.** It abandoned the request with a client timeout, and failed 1 of 64 runs. That client closes its socket in a background
task, which the test's thread blocked while it started the other nodes. The caller was thus still connected, and the revocation was right. Blocking
for 2 s more failed 16 of 16 runs. The test now closes the socket itself and waits for the node's end of it, and passed 400 of 400 runs under load.
