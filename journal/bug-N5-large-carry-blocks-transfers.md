# N5: a large carry on a slow path blocked later transfers

**Found by** an independent model tester of the core.

**How it showed.** At 20 Mbit/s, a transfer behind a carry of 15 MB had not arrived after 90 s and 293 MB (`large_carry_blocks_later_transfers.py`).

**Cause.** Retransmissions queued copies of the batch faster than the path carried them, and each receipt arrived after the timeout of its request.

**Fix.** A batch above 8 KiB is retransmitted as a probe: an empty batch, which returns the receipt. After a timeout, the sender sends only probes until
one is answered. A probe queues behind the batch, so its receipt shows whether that was lost.

**Test.** `a_large_carry_crosses_a_slow_path_once_and_blocks_no_later_transfer`.

**Cost.** One more round trip after a lost large batch or an outage; unmeasured.
