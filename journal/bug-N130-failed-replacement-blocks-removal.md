# N130: a failed replacement blocked the first removal

**Found by** an independent model tester of the fix to [H9](bug-H9-removal-exceeds-heir.md) (`failed_replacement_blocks_removal.py`).

**Symptom.** A blocked removal was repeated with another heir, which got 503 or 404. The first removal then stayed incomplete although its
heir had capacity, and the region's accounts got 503 until the operator repeated it again.

**Cause.** The first heir excluded the inheritance permanently, before the directory had accepted the replacement.

**Fix.** The heir excludes only the attempts so far. The directory logs either the replacement or an attempt at a later position, whichever
comes first.

For a removal that precedes a lossy recovery of the directory, the exclusion stayed permanent, because the discarded log may hold a replacement whose
heir has the region. Such a replacement seals the region again first, so the directory now reads the region's seal, and makes another attempt if that is unchanged.
The heir excludes 2^20 attempts per recovery, which covers the discarded ones.

**Tests.** In `topology::heirs`, three `*_completes_after_its_replacement_is_refused` tests failed without their fixes. Two more replace a renewed removal.
`removal_gets_no_further_attempt_after_its_replacement_is_discarded` covers the opposite case, in which `status` asks for the repetition.

**Cost.** Two directory commands in format 3.
