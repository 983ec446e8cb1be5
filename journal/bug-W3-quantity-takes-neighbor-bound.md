# W3: a new quantity took a neighbor's link bound

**Found by.** An independent model tester of the host API.

**Symptom.** `new_quantity_takes_neighbor_bound.py`: regions had a bound of 600,000 instead of the operator's 1,000.

**Cause.** A frame passed a new quantity on with its link's current bound, which the host had changed.

**Fix.** A region logs the bound with which it added each quantity, and passes that on, in frames and reconciliations.

**Test.** `neighbor_adds_a_quantity_with_its_default_bound`.

**Cost.** Format 3 adds a region event and a snapshot field.
