# W5: a repair splits a conveyor's items

**Found by** an independent model tester of the host API (`repair_spreads_conveyor.py`).

**Symptom.** After a crash, 100 items of 1,000 units held 964 each, and an untouched stockpile had lost units.

**Cause.** One call with many fluxes switched the field from a list of moves to a baseline, which was never checked for overdrafts.

**Fix and cost.** Those of [K16](bug-K16-repair-debits-other-cells.md): every overdraft causes a checkpoint.

**Test.** `field_failover::full_conveyor_keeps_whole_items` (ledger).
