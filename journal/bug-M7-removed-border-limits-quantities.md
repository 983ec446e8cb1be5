# M7: a removed border limited the number of quantities

**Found by.** An independent model tester of topology changes and audits.

**Symptom.** `removed_border_still_limits_quantities.py`: `quantity add` got 400 for a border that no longer existed.

**Cause.** The directory also validated the regions and borders of the world's initial definition.

**Fix.** A new command validates only the quantities and the current topology. Stored entries keep the old rule, or a
refused quantity would succeed on replay.

**Test.** `removed_initial_border_does_not_limit_quantities`.

**Cost.** One directory command in format 3.
