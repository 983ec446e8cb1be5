# N130: a failed replacement blocked the first removal

**Found by** an independent model tester of the fix to [H9](bug-H9-removal-exceeds-heir.md) (`failed_replacement_blocks_removal.py`).

**Symptom.** A blocked removal was repeated with another heir, which got 503 or 404. The first removal then stayed incomplete although its
heir had capacity, and the region's accounts got 503 until the operator repeated it again.

**Cause.** The first heir excluded the inheritance permanently, before the directory had accepted the replacement.

**Fix.** The heir excludes only the attempts so far. The directory logs either the replacement or an attempt at a later position, whichever
comes first.

**Limit.** For a removal that precedes a lossy recovery of the directory, an exclusion is permanent. The discarded log may hold a replacement whose
heir has the region, so another attempt could duplicate it. `status` asks for the repetition that completes it. At first this applied to every
removal in a world that had ever had such a recovery.

**Tests.** In `topology::heirs`, `removal_completes_after_its_replacement_is_refused` and `removal_after_a_lossy_recovery_completes_after_its_replacement_is_refused`
failed without their fixes. Two more tests there replace a renewed removal. `removal_before_a_lossy_recovery_completes_after_its_replacement_is_refused` is expected to fail.

**Cost.** One directory command in format 3.
