# N11: C reported an unknown outcome as `REFUSED`

**Found by** an independent model tester of the C and C# hosts.

**How it showed.** The retry of a committed command got `REFUSED`, which means no effect, after its region was removed and its
keys were evicted (`c_retry_at_removed_region_is_refused.py`).

**Cause.** A wildcard arm mapped `RequestError::RegionRemoved`.

**Fix.** It maps to `KEY_EXPIRED`, as does an expired key of the directory, and the match has no wildcard. Both example servers
made a related mistake: they took a new key after a command's own `UNAVAILABLE`. They now keep it.

**Test.** `retry_at_a_removed_region_has_an_unknown_outcome`, which fails with the old mapping. No test forces a command's own `UNAVAILABLE` in the examples.

**Cost.** A read of a removed region also gets `KEY_EXPIRED`, as it gets 410 over HTTP.
