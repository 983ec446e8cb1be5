# W6: a failover rewinds one group to different ticks

**Found by** an independent model tester of the host API (`checkpoint_group_splits.py`).

**Symptom.** After a crash, a cart and its fuel were 24 cells apart.

**Cause.** The checkpoint that an overdraft forced covered one quantity, and a test required that.

**Fix.** Every forced checkpoint covers the quantity's group.

**Test.** `field_failover::checkpoint_group_rewinds_to_one_tick` (ledger).

**Cost.** A conveyor also logs the dense fields of its group in most ticks. Not measured apart from [K16](bug-K16-repair-debits-other-cells.md).
