# N320: an audit removed an intact border

**Found by** an independent model tester of the fix of N182, by reading (`n320_audit_removes_border_of_forgotten_region.py`). No release has it.

**Symptom.** A lossy recovery of the directory discarded the addition of a region whose nodes were down. When they returned, the region
had lost its borders.

**Cause.** The cut lacked that region, so the audit found one end of each of its borders, and the fix of N182 removed them.

**Fix.** An audit removes a border only if each of its regions is in the cut or removed. The directory's current regions would not do,
because it can read the region back while the cut is collected.

**Test.** `audit_keeps_the_border_of_a_region_that_the_directory_has_forgotten` failed without the fix.

**Cost.** None. If such a region never returns, its neighbor keeps the open end. The removal would have waited for that region forever.
