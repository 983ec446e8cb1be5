# N431: an imported planet reverted `region set-rate`

**Found by** an independent model tester of the operator's tools (`n431_import_reverts_tick_rate.py`). It is the remainder of [W26](bug-W26-planet-reverts-rate.md).

**Symptom.** A region in a 60 Hz zone was set to the world's base rate. After an export and an import, it ticked at 60 Hz.

**Cause.** The export had the rate, but not who had set it. The physics took the base rate for its own, from before the zone's arrival.

**Fix.** A `region` record has the optional field `is_tick_rate_overridden`, which the export writes and the import restores.

**Test.** `export_keeps_the_tick_rate_override_of_each_region`.

**Cost.** 0.2.0 refuses an export with that field.
