# H24: a slow region's unused claim blocks the ID

**Found by** an independent model tester of the host interfaces (`slow_claim_blocks_creation.py`).

**Symptom.** A creation got 503 for 40 s, because a 0.01 Hz region had claimed the ID.

**Cause.** A host's claim was reserved until its next tick, however distant, so that two hosts do not revoke each other forever.

**Fix.** A command, or a claimant whose tick is due within 1 s, revokes a claim whose tick is later. A plain time limit was
rejected, because two slow hosts would again revoke each other forever.

**Test.** `registry::claim_of_a_slow_region_delays_neither_a_command_nor_a_fast_tick`.
`ticks_of_slow_regions_do_not_revoke_each_other` covers the remaining reservation.

**Cost.** A slow host can lose its claim before its tick. One flag in the peer protocol.
