# H23: a paused fast region refuses carries after 1,024

**Found by** an independent model tester of the host API (`paused_region_refuses_carries.py`).

**Symptom.** Carries from a paused 60 Hz region got `parcel_escrow_full`, although all earlier ones had arrived.

**Cause.** A region of 10 Hz or more left the acknowledgement of a parcel to its next tick, which never came.

**Fix.** The leader applies it between ticks whenever no tick is scheduled, or the next is 100 ms overdue. That covers a pause, a
host that is not ready, and a host that does not tick.

**Test.** `physics_failures::fast_region_that_does_not_tick_releases_its_parcels` (cluster).

**Cost.** Up to one more record per carry from such a region. Not measured.
