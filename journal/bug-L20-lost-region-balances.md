# L20: audits balanced after the loss of a whole region

**Found by.** An independent model tester of the operator's tools.

**Symptom.** `heir_recovery_hides_lost_region.py`: a lossy recovery discarded an inheritance. The initial total fell
from 24,000 to 20,000, and every audit balanced.

**Cause.** An audit summed the starting total from the regions' own reports, and compared counters only per region.

**Fix.** The directory audits a world at epoch 0, before it starts, and stores the initial totals; an upgraded world
takes those of its oldest complete audit. Every audit that differs fails. A comparison with only the previous audit was
rejected: the automatic audit after the recovery would have consumed the violation. `link reconcile-deliveries` logs the
loss with the reason `lost_regions`, so that backups work again. The first version logged only the initial total, and
the test then drifted by the lost region's net flow over its former borders. An added region has no initial total, so
the world's sources and sinks are also compared with the previous complete audit.

**Test.** `audits_fail_after_the_loss_of_an_inheritance_until_it_is_logged` and
`audit_fails_after_the_loss_of_an_inherited_addition`.

**Cost.** One audit during each creation (unmeasured). Format 3 adds two violations, a region event, and a command and
field in the directory. Backups fail until the loss is logged.
