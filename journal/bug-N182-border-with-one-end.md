# N182: a lossy recovery of a region left a border with one end

**Found by** an independent model tester of client histories, with lossy recoveries during topology changes.

**How it showed.** The recovered region lacked the addition or removal of a border, or the removal of a neighbor
(`n182_recovery_discards_border_change.py`). A carry that was acknowledged after the recovery never arrived, audits and backups
failed permanently, and every repair was refused. After a discarded addition, `border remove` succeeded and destroyed the carried account.

**Cause.** Only a recovery of the directory compared its borders with the regions'. A drain took a border with one end for empty, and
retiring the link dropped its parcels.

**Fix.** An audit that finds one open end makes the directory remove that border, with the command of its own recovery. If a drain
finds one end, and one of the two regions has had a lossy recovery, that end takes its unacknowledged parcels back. Units on its cell lanes
remain a drift, which `link reconcile-deliveries` logs.

A closed end fails no audit, and neither does a border whose removal both regions have lost. Such a link blocked a new border between the two regions for good,
and a removal of its region dropped its parcels. An addition now drains and retires it first, and a seal retires every remaining link and takes its parcels back.

**Tests.** In `topology::recoveries::region_borders`, the three `carry_returns_*` tests, `border_can_be_added_after_a_region_has_lost_its_removal` and
`region_can_be_removed_after_it_has_lost_the_removal_of_a_border` fail without the fixes.

**Cost.** Two appended steps and one appended event. A discarded addition must be repeated. A returned account that the other end had
already applied exists twice, as after `link reconcile`; a deposed directory leader's drain can cause that too, in a region that once had a lossy recovery.
