# W26: the built-in planet reverted `region set-rate`

**Found by** an independent model tester of the topology.

**How it showed.** A region in a 60 Hz zone was set to 5 Hz, and returned to 60 Hz after a failover or a border's removal (`tick_rate_reverts_after_border_change.py`).

**Cause.** Both rebuild the physics, which inferred the zone's previous position from the rate. An operator's rate then looked as if the zone had just arrived.

**Fix.** The ledger logs whether a request or a tick set the rate last, and `is_tick_rate_overridden` tells the physics. New physics leaves such a rate until it
sees a zone arrive or leave. Inference alone cannot suffice, because an operator may choose the zone's rate or the base rate. It remains for format 2, and for imports without that flag ([N431](bug-N431-import-reverts-tick-rate.md)).

**Test.** `rate_of_an_operator_outlasts_a_failover_until_the_zone_moves`.

**Cost.** One byte per snapshot. If a zone moves during the failover itself, the operator's rate holds until its next arrival or departure.
