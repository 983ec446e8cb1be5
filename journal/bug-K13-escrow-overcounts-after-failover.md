# K13: a new leader counts delivered units as escrow

**Found** in the manual's limits.

**Symptom.** Until the neighbor answered a new leader, `get_escrow` and the link's status included up to 15 acknowledged sends, and
`send` throttled early.

**Cause.** A busy link logged one acknowledgement per 16 sends.

**Fix.** The leader logs every acknowledgement that it uses, so a successor starts with the escrow of the last committed record. An
acknowledgement that no committed tick has used still counts as outstanding; only the receiver knows more.

**Test.** `links::new_leader_knows_every_acknowledgement_that_a_committed_tick_used` (ledger), which had required the overcount.

**Cost.** One entry of a few bytes per quantity in flight, per link and tick. CPU time was not measured. No change of format.
