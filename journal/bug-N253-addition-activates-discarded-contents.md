# N253: an addition activated the contents of a discarded one

**Found by** a model developer, in the code, and reproduced in the cluster harness only.

**Symptom.** A lossy recovery of the directory discarded an addition during its staging. A later addition of that ID succeeded, but its region had
the cells and state of the first one. Audits balanced.

**Cause.** Both began with attempt 1, so the directory took the remaining staged replicas for its own.

**Fix.** Attempts begin 64 higher after each lossy recovery, so they replace those replicas.

**Test.** `addition_takes_no_staged_replica_of_a_discarded_addition` failed without the fix.

**Cost.** In such a world, a failed attempt is renewed after 10 s instead of 3 s, and views hold one term per added region.
