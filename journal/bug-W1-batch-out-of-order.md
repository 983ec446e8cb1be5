# W1: a batch ran out of order

**Found by** independent model testers of the clients and of trades.

**Symptom.** Every command got 200, but an earlier one had overwritten a later one (`batch_commits_out_of_order.py`,
`batch_runs_out_of_order_after_failover.py`).

**Cause.** The first copy failed one command without storing it, committed the next, and lost its response. The retransmission ran the first.

**Fix.** A retransmission has a flag. The leader then answers 503 for each new command that precedes a stored one. Without the flag, a client's own
retry of the batch could never finish, and a stream would fail commands that precede another client's retry.

**Test.** `retransmissions::resent_batch_executes_no_command_after_a_later_one`.

**Cost.** One byte per request between nodes, and further key lookups in a resent batch. Time is unmeasured.
