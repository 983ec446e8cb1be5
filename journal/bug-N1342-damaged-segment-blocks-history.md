# N1342: One damaged segment costs a region all its unarchived history

**Found by** flipping one byte in each of six pack files of a one-node world, which held 100 MB of unarchived history. Open.

**Symptom.** The archiver stored 8,635 of 400,050 entries, and logged no error. `status` named the region's damaged blob. After a salvage, the archive listed one gap for the rest.

**Cause.** A read of the history fails at the first unreadable segment, and `discard_segments` drops the whole log. Neither can skip a segment.

**Test.** None.
