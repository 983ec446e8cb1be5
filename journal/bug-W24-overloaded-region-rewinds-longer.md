# W24: an overloaded region rewinds 5 s instead of 1 s

**Found by** an independent model tester of the host API (`overloaded_region_rewinds_longer.py`).

**Symptom.** A 60 Hz region whose ticks took 100 ms lost the flow of 5 s in a crash.

**Cause.** The checkpoint interval was counted in ticks at the nominal rate.

**Fix.** A group's interval also ends with the first tick that starts `field_checkpoint_interval_ms` after its previous end.

**Test.** `field_failover::overloaded_region_rewinds_at_most_one_interval` (ledger).

**Cost.** A region below its rate writes up to two checkpoints per interval, one by each rule. Not measured.
