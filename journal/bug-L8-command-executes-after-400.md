# L8: a command got 400 and was executed

**Found by** independent model testers of the clients and of trades.

**Symptom.** Commands that were sent once through a pausing node got 400 and were in the feed (`command_executes_after_400.py`,
`command_executes_after_status_400.py`).

**Cause.** The forwarding node retransmits. Two errors depend on the moment and are not stored: a key that is too far ahead, and a full record.
The first copy's error reached the client, and the second copy ran.

**Fix.** The node counts its unanswered copies, and turns `KeyInFuture` into 503 if there is another. A full record is always 503 outside a tick.

Storing these refusals was rejected: evicting keys that are dated ahead expires dates that correct clients reach later. So a 400 still says
nothing about a client's own earlier attempt, and both clients report an unknown outcome then.

**Test.** `retransmissions::future_key_is_refused_only_if_no_other_copy_can_run`, `retransmissions::command_after_a_full_record_is_retryable`, and `redelivery`.

**Cost.** `CommandError` has the new variant `Unavailable`. A forwarded future key gets 503 if its answer takes over 200 ms (N630).
