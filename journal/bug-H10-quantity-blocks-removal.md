# H10: a new quantity blocked a pending removal

**Found by.** An independent model tester of topology changes and audits.

**Symptom.** `quantity_addition_blocks_pending_removal.py`: the removal of a large region stayed at "the region cannot
hold 17 quantities".

**Cause.** The directory validated the quantity without what pending changes remove, and the region refused every step
with that registry.

**Fix.** A step no longer requires room for the latest quantities, which releases removals that are blocked for that
reason. That alone is incomplete: the region also refuses frames with the longer registry, so its borders may never
drain. `quantity add` therefore gets 503 while such a removal is pending. The script requires an immediate 200; a copy
that retries replaced it.

**Test.** `region_that_is_too_large_for_a_new_quantity_can_be_removed` and
`quantity_waits_for_the_removal_of_a_full_border`.

**Cost.** A new leader of the directory does not know the sizes, so `quantity add` waits for every removal that an
earlier leader accepted.
