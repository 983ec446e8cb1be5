# W2: a retried topology change ran again after 1,024 later ones

**Found by** an independent model tester of the topology.

**Symptom.** A retried `close_border` closed a border that had been opened since (`change_key_evicted_after_1024_changes.py`).

**Cause.** An evicted key looked like a new one.

**Fix.** The [key table](bug-S1-revoked-token-returns.md) has a watermark, and such a retry gets 410. Raising the limit of 1,024 in place would have
changed how old entries replay. Keys that 0.2.0 stored are still known only for 1,024 changes.

**Test.** `request_keys::topology_change_is_not_repeated_after_its_result_is_evicted`.

**Cost.** The key of `ControlRequest::ChangeTopology` must be a UUIDv7; most random numbers count as dated ahead.
