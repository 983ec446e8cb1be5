# N500: a recovered region's history ID is below the discarded ones

**Found by** an independent model tester of the fix of [N366](bug-N366-receipt-covers-delivery-of-kept-tail.md), by reading. No release has it.

**How it showed.** A replica stops, and its region changes leaders 120 times in 20 s, each with a transfer. After a lossy recovery from that replica,
every new transfer got 200 and none arrived. So did 40 handovers if the clocks of two voters were a day ahead during the first ones.

**Cause.** Each leader's history ID followed its clock and exceeded the previous ID by up to 2 s, so the discarded IDs were ahead of the clock.
The first of a receiver's 32 receipts covers every lower ID, and thus covered the recovered leader's.

**Fix.** A history ID now has 128 bits. Its upper half, the generation, is the feed position of the latest skip, so each lossy recovery or restore begins
a new one. A receiver truncates each generation separately, and no receipt covers a history of another. No clock can therefore make a recovered
leader's delivery count as applied. The lower half follows the previous ID and the clock, and exceeds them by at most 8 ms, which orders a leader after
those that an undetected old disk has discarded.

A first fix only derived the 64-bit ID from the latest skip. It still lost transfers after a discarded recovery with a wrong clock, and newly after an undetected rollback.

**Test.** In `receipts::`, `new_delivery_arrives_after_a_recovery_that_discards_a_recovery_with_a_wrong_clock`,
`new_deliveries_arrive_once_after_random_recoveries_with_wrong_clocks` and `new_delivery_arrives_after_an_undetected_rollback_of_many_leaders` fail with the first fix.
`new_delivery_arrives_after_a_recovery_that_discards_rapid_failovers` and `new_delivery_arrives_after_a_recovery_that_discards_leaders_with_wrong_clocks` fail without either.

**Cost.** Up to 9 more bytes per receipt, pending delivery and batch, in encodings that no release has. Each lossy recovery or restore of a sender permits 32 further receipts.

**Open.** An undetected rollback, which takes two bad disks or [N50](bug-N50-disk-from-before-recovery.md), can still lose new deliveries if it discards over 32 leaders and a leader's clock was ahead.
No bounded receiver can exclude that. The rolled back leader has the state of the first discarded one, and can read the same clock, so their IDs differ only in random bits.
Repeated rollbacks create any number of such IDs. The receiver must ignore a late batch of each, so it either stores them all, or covers some that it has not seen.
`receipts::new_delivery_arrives_after_an_undetected_rollback_of_many_leaders_with_wrong_clocks` is expected to fail.

**Closed in 0.4.0.** Without N50, an undetected rollback takes two faulty disks of one group. The audit then fails, a salvage logs the difference, and deliveries arrive in its successor. The expected failure in `receipts::` now asserts that, and `salvage::schedules::regions::deliveries_arrive_after_the_loss_of_many_leaders_with_wrong_clocks` runs the schedules.
