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

**Test.** The three tests in `topology::recoveries::region_borders`, which fail without the fix.

**Cost.** One appended step and one appended event. A discarded addition must be repeated. A returned account that the other end had
already applied exists twice, as after `link reconcile`; a deposed directory leader's drain can cause that too, in a region that once had a lossy recovery.

**Not covered.** A remaining end that is closed fails no audit, so it stays, and blocks a new border between the two regions. So does an
open one if that border is added before the next audit.
