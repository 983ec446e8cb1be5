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
uses the directory's revision ([N287](bug-N287-late-reconciliation-hides-later-loss.md)), and a lost offer a key ([N284](bug-N284-late-request-ends-live-offer.md)). A rebuild of the registry only needs a caller that outlasts one read; a late one changes no balance and
undoes no change.

**The race that this left.** `delayed_revocation_deletes_new_token.py` still deleted a token in 4 of 16 runs at `09221b7`, and in 2 of 64 at
`13ce6f5`. The fix relied on hyper to drop the request of a closed connection. Tokio assumes that an accepted socket is readable, and
that it is empty after a short read. On a resumed node, hyper thus read the request and started it, but saw the end of the connection only
after the runtime's next poll, and the revision could arrive first. With unparsed input after the request, hyper never saw it. The node now
asks the kernel (`POLLRDHUP`) after each read of a revision. The script then passed 96 of 96 runs under load.

**Repairs.** Behind a proxy, the server's own read of a revision can be late too. A dry run now returns the revision, and the Rust client
sends it as `?revision=`. That of a border consists of the link generations of both regions, and each write of the coordinator is checked against it. The client
requests a reconciliation only for a halted border. The Python client has no repairs.

**A partition.** It hid the closure from the kernel too. After each read of a revision, the node now sends the next byte of its response, and waits until TCP
has acknowledged it; a closed socket answers with a reset. Every response starts with `HTTP/1.`, so the caller reads the same bytes as before. That allows
[7 probes](bug-N481-unrequested-interim-response.md). On three processes, a paused node deleted the new token of a silent caller before this change, and not after it.
It needs `SIOCOUTQ`, which only Linux has.

**Open, and impossible to fix.** A request with neither a key nor a revision, whose closure a proxy hides. Take two runs.
In the first, a caller sends `DELETE /v1/tokens?name=shop`, gives up, repeats it, and creates a new `shop`; the proxy then delivers the
first attempt. In the second, the caller revokes `shop`, creates it, and revokes it again through the same proxy. Every node receives
the same bytes at the same times on open connections, so it acts alike in both. The manual of 0.2.0 requires the second run's revocation, so
the first run's executes too. Only the caller can add what differs, and refusing requests without it would break every program that follows that
manual. `attempt_without_a_key_that_a_proxy_delays_undoes_no_later_change` is expected to fail.

**Test.** `request_keys::late_copies_neither_admit_a_removed_node_nor_pin_a_region`, `request_keys::late_copy_does_not_revert_a_tick_rate`,
`request_keys::conditional_*`, `http::retries::abandoned_attempt_without_a_key_is_not_submitted`, `redelivery`,
`http::retries::closure_that_the_server_has_not_read_*`, `http::retries::*_while_its_caller_is_unreachable`, `http::probe`, `http::retries::repair_runs_only_for_*` and `reconciliation::*conditional_*`.

**Cost.** One event variant in format 3. A request without a key takes one more round trip to the group, and one to its caller. On a reused
connection, the caller's delayed acknowledgement raised a tick rate change from 10 to 54 ms (one run of 20). Under contention, a request gets 503 after 7 attempts. A recovery probes twice, so it
waits 6 s for lost nodes instead of 3 s. Each read or write of an HTTP connection takes an uncontended lock. A reconciliation takes two to four more
reads, and the reports gain `revision`. Other times are unmeasured.

**A wrong first test.** It abandoned the request with a client timeout, and failed 1 of 64 runs. That client closes its socket in a background
task, which the test's thread blocked while it started the other nodes. The caller was thus still connected, and the revocation was right. Blocking
for 2 s more failed 16 of 16 runs. The test now closes the socket itself and waits for the node's end of it, and passed 400 of 400 runs under load.
A review found that this version also passed if the server ignored the end of the connection, because it then waited for the 503. The test now
requires an attempt that ends without an answer. With `half_close(true)` in the server it failed 3 of 3 runs, and the first version 1 of 3.

**Closed in 0.4.0.** The argument above shows that only the caller can fix it, so a request with neither a key nor a revision now gets 400.
That breaks programs which sent none, and the changelog has their upgrade step. The read of a revision, its backoff, the probe and the
shared socket are gone, about 450 lines, and with them the lock on each read and write of a connection. The six tests of requests without
a key and the expected failure became `http::retries::change_with_neither_a_key_nor_a_revision_gets_400`. A rebuild of the registry
still takes no key: a late one delays new accounts, and undoes nothing.
