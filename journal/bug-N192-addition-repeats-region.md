# N192: an addition sent its region many times (partly fixed)

**Found by** an independent model tester of the core (`n192_addition_repeats_large_region.py`). Also in 0.2.0.

**Symptom.** At 40 Mbit/s, adding a region of 8 MB sent up to 230 MB, and transfers between other regions got 503 meanwhile.

**Cause.** As in N80, the request that stages a region was retransmitted as if every path carried 10 MB/s. Its timeout of 2 s, and that
of the whole attempt, ignored its size, and each new attempt sent it again.

**Fix.** The retransmission and both timeouts allow for a path of 1 MB/s. A slower path can still cause further attempts.

**What remains.** Of seven runs, two sent 47 MB and five sent 107 to 124 MB. The four whose logs we read had detours through relays,
probably because the region is one packet and delays every answer behind it. Sending it in chunks was not attempted.

**Test.** `topology::heirs::added_region_crosses_the_slow_path_to_its_creator_once` counted 12 copies without the fix.
`addition_sends_no_needless_copy_if_every_path_is_slow` is expected to fail.

**Cost.** If a node fails during the staging, the next attempt begins up to 2 s later per MB of the region.
