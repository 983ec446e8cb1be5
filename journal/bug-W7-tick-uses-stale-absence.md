# W7: a transfer inside a tick gets `RecipientNotFound` for an existing account

**Found by** an independent model tester of the host interfaces (`stale_absent_recipient.py`).

**Symptom.** A new command was refused, finally, after the recipient's creation had been acknowledged.

**Cause.** The result of a tick's search served every command for a second, or until the next tick.

**Fix.** A result serves only the keys that missed the account before its search began. Sharing it among commands with equal
operations was rejected: a later command can have equal operations too.

**Test.** `registry::search_of_one_tick_command_decides_no_later_command`.

**Cost.** Each new command on a remote account takes two ticks. A host must retry with the same key; one that makes a new key per
attempt keeps getting `AccountUnresolved`.
