# N192: an addition sent its region many times

**Found by** an independent model tester of the core (`n192_addition_repeats_large_region.py`). Also in 0.2.0.

**Symptom.** At 40 Mbit/s, adding a region of 8 MB sent up to 230 MB, and transfers between other regions got 503 meanwhile.

**Cause.** As in N80, the request that stages a region was retransmitted as if every path carried 10 MB/s. Its timeout of 2 s, and that
of the whole attempt, ignored its size, and each new attempt sent it again.

**Fix.** The retransmission and both timeouts allow for a path of 1 MB/s. A slower path can still cause further attempts.

**Test.** `topology::heirs::added_region_crosses_the_slow_path_to_its_creator_once` counted three copies without the fix.

**Cost.** If a node fails during the staging, the next attempt begins up to 2 s later per MB of the region.
