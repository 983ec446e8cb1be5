# N322: a lossy recovery left the ends of two different borders (partly fixed)

**Found by** an independent model tester of the fix of N182, by reading (`n322_recovery_discards_border_replacement.py`).

**Symptom.** A lossy recovery of a region discarded the removal of a border and its repeated addition. A carry that was acknowledged
afterwards never arrived. Audits balanced, `link reconcile` found nothing, and `border remove` never completed.

**Cause.** The two ends had different border IDs, so each ignored the other's frames. Neither audits nor drains compared those IDs.

**Fix.** A drain compares them. If they differ, both ends take their unacknowledged parcels back, and the removal continues.

**What remains.** Nothing names such a border, so its carries stay in transit until an operator removes it. An audit would need the ID
in each cut report, which is stored; that was not attempted.

**Test.** `removal_returns_the_carries_between_the_ends_of_different_borders` failed without the fix.
`carry_ends_without_an_operator_after_a_region_has_lost_the_replacement_of_a_border` is expected to fail.

**Cost.** One more number per link in a peer response. As in N182, a returned account that had already arrived exists twice.
