# N270: two crashes block a creation permanently

**Found by** an independent model tester of N176's fix, with random kills during `init`. It is a regression of that fix, before which it took a lost disk.

**Symptom.** A first voter crashes while it has only learners, and again before it has synced the repeated creation. Every `init` then fails with 409
"this node holds or has held a replica" (`n270_two_crashes_block_creation.py`). With an empty disk instead of the second crash, `init` never finishes.

**Cause.** As in [N271](bug-N271-crash-after-recovery-deletes-group.md), the lost creation's announcement turned all replicas of the first into tombstones.
The next creation chose its term from initialized replicas alone, so those tombstones, or learners without state, outranked it.

**Fix.** That of N271, and a creation starts above every configuration that the probed nodes hold. The conditions for a creation are unchanged.

**Test.** In `creation`, `resumes_after_a_repeated_creation_is_lost_before_its_first_sync` and `resumes_after_a_repeated_creation_loses_its_disk_in_any_step`
failed before the fixes.

**Cost.** A peer message gains a field. No stored format changes.
