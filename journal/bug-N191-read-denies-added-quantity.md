# N191: a read denied an acknowledged quantity

**Found by** an independent model tester of the core (`n191_read_denies_added_quantity.py`). Also in 0.2.0.

**Symptom.** For about 50 ms after a quantity's addition got 200, a read of its cells got 400.

**Cause.** The region's leader called every quantity invalid that it had not added yet. The fix of K2 covered only commands and names.

**Fix.** The node that receives a read decides whether its quantities exist, and reads the directory before it denies one. A region
that lacks one makes that node retry, so the read waits or times out. That holds for cells, maps and change streams.

**Test.** `outdated_views::read_of_a_missed_quantity_is_retryable_and_then_served` failed without the fix.

**Cost.** Without the directory, a host's read gets `Unavailable` for a quantity that its node's view lacks, even if the region has
it from a neighbor.
