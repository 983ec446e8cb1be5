# N80: a removal sent its region's contents many times

**Found by** an independent model tester of the registry (`removal_repeats_large_payload.py`).

**How it showed.** At 20 Mbit/s, the removal of a region of 12 MB sent 133 MB, and transfers between other regions failed for 50 s.
At 100 Mbit/s, one of 48 MB had sent 759 MB after 60 s and was incomplete.

**Cause.** The request for the merge payload is small, so it was retransmitted every 200 to 800 ms, and each copy built and sent
the whole payload. The step that takes the payload to the heir was retransmitted as if every path carried 10 MB/s. If the heir's leader was on
the directory leader's node, each retransmission cloned the payload, and then discarded it as a duplicate.

**Fix.** A node ignores copies of the request while its response may be in transit at 1 MB/s. Steps are retransmitted by the same
estimate. A local request in progress is not cloned. In one run each, the two removals took 6 s with 13 MB, and 20 s with 252 MB.

A payload that needed over 30 s still never arrived: the round timed out and discarded it, and copies were sent faster than the path carried them.
The round now waits for an hour, `status` names the wait after 30 s, and each further copy waits twice as long as the previous one.
A transfer in chunks would also remove the limits below, but needs a resumable state in both regions, and was not attempted.

**What remains.** The payload is still one message and one record.

- A path below 1 MB/s gets one further copy per halving of its rate, and other messages wait behind them. A payload that needs over an hour never arrives.
- It can cause detours and failovers, each of which sends it again. Those were the further copies of the 48 MB.
- It [stalls other regions](bug-N83-large-removal-stalls-node.md).

**Tests.** In `topology::heirs`, `merge_payload_crosses_each_slow_path_once` counts further copies without the fix.
`removal_completes_if_its_payload_takes_36_seconds` failed without the second fix, and `_to_the_heir` covers the other path.
`merge_payload_crosses_a_path_of_100_kilobytes_per_second_once` is expected to fail.

**Cost.** A lost payload or large step is repeated after 1 s per MB, at most 30 s, and then at doubling intervals. After an outage without a change of leader,
a large removal can thus wait about as long again. No format or protocol changes.
