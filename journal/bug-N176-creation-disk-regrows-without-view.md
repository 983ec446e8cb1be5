# N176: a disk from the creation regrows a region beside nodes without a view

**Found by** an independent model tester of N156's fix. It showed in 4 of 4 runs, and not in one run of 0.2.0, so it is probably a regression.

**Symptom.** After N156's steps, each of the two other first nodes gets another new disk, and reaches only the first voter for 3 s. The initial
state then replaces the region's history. The disk faults come one at a time.

**Cause.** A node without a view answers the probe with an empty reply, and the old replica keeps each reply for its whole round.

**Open.** In a trial, `has_grown` returned true for every group but the directory while the view has no world. That passed the script three times and
the cluster tests. It is not applied, because it has no test or independent check, and leaves the directory's own first disk exposed.

**Test.** `.ci/known-bugs N176` is expected to fail.
