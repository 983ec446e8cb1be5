# N322: a lossy recovery left the ends of two different borders

**Found by** an independent model tester of the fix of N182, by reading (`n322_recovery_discards_border_replacement.py`).

**Symptom.** A lossy recovery of a region discarded the removal of a border and its repeated addition. A carry that was acknowledged
afterwards never arrived. Audits balanced, `link reconcile` found nothing, and `border remove` never completed.

**Cause.** The two ends had different border IDs, so each ignored the other's frames. Neither audits nor drains compared those IDs.

**Fix.** A drain compares them. If they differ, both ends take their unacknowledged parcels back, and the removal continues. Each region also sends
the IDs with its cut report, so an audit names such a border as unpaired, and the directory removes it.

**Test.** `removal_returns_the_carries_between_the_ends_of_different_borders` and
`carry_ends_without_an_operator_after_a_region_has_lost_the_replacement_of_a_border` failed without the fix.

**Cost.** One more number per link in two peer responses. Backups store cut reports, so the IDs travel beside them. As in N182, a returned account that
had already arrived exists twice.
