# N80: a removal sent its region's contents many times (partly fixed)

**Found by** an independent model tester of the registry (`removal_repeats_large_payload.py`).

**How it showed.** At 20 Mbit/s, the removal of a region of 12 MB sent 133 MB, and transfers between other regions failed for 50 s.
At 100 Mbit/s, one of 48 MB had sent 759 MB after 60 s and was incomplete.

**Cause.** The request for the merge payload is small, so it was retransmitted every 200 to 800 ms, and each copy built and sent
the whole payload. The step that takes the payload to the heir was retransmitted as if every path carried 10 MB/s. If the heir's leader was on
the directory leader's node, each retransmission cloned the payload, and then discarded it as a duplicate.

**Fix.** A node ignores copies of the request while its response may be in transit at 1 MB/s. Steps are retransmitted by the same
estimate. A local request in progress is not cloned. In one run each, the two removals took 6 s with 13 MB, and 20 s with 252 MB.

**What remains.** The payload is still one message and one record.

- If it needs over 30 s to arrive, the removal never completes, and the region stays sealed. A longer timeout would also lengthen
  the wait after a lost payload, so this needs a transfer in chunks, which was not attempted.
- It can cause detours and failovers, each of which sends it again. Those were the further copies of the 48 MB.
- Building, decoding and applying it holds a node's lock. With a million accounts, on a machine with two to four runnable threads per core,
  other regions' commands stalled for up to a minute, before and after this fix.

**Test.** `topology::heirs::merge_payload_crosses_each_slow_path_once` counts further copies without the fix.
`removal_completes_if_its_payload_takes_36_seconds` is expected to fail.

**Cost.** A lost payload or large step is repeated after 1 s per MB, or with the next round after 30 s. No format or protocol changes.
