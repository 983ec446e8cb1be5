# N500: a recovered region's history ID is below the discarded ones

**Found by** an independent model tester of the fix of [N366](bug-N366-receipt-covers-delivery-of-kept-tail.md), by reading. No release has it.

**How it showed.** A replica stops, and its region changes leaders 120 times in 20 s, each with a transfer. After a lossy recovery from that replica,
every new transfer got 200 and none arrived. So did 40 handovers if the clocks of two voters were a day ahead during the first ones.

**Cause.** Each leader's history ID followed its clock and exceeded the previous ID by up to 2 s, so the discarded IDs were ahead of the clock.
The first of a receiver's 32 receipts covers every lower ID, and thus covered the recovered leader's.

**Fix.** A leader's ID no longer depends on its clock. It exceeds both the previous ID and the feed position of the latest skip, by at most 8 ms of
that position's scale. Only a recovery or a restore reads the clock, as for feed positions.

**Test.** `receipts::new_delivery_arrives_after_a_recovery_that_discards_rapid_failovers` and
`receipts::new_delivery_arrives_after_a_recovery_that_discards_leaders_with_wrong_clocks`, which fail without the fix.

**Cost.** None in format or protocol. The random part of an ID has 24 bits instead of 32.

**Open,** from reading, without an attempt in code. The loss remains if the 32 discarded leaders follow a discarded recovery with a wrong clock. Since this fix, an undetected
rollback of that many leaders can cause it too. `receipts::new_delivery_arrives_after_an_undetected_rollback_of_many_leaders` shows that case, and is expected to fail.
