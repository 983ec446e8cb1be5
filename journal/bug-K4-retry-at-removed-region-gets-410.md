# K4: a retry at a removed region got 410

**Found by** the model-written promise check, and an independent model tester of the topology.

**Symptom.** A committed command's retry got 410 although the heir had its key (`retry_at_removed_region_gets_410.py`).

**Cause.** A node that lacked the command's quantity asked the region for its status, and passed on the 410 of that request.

**Fix.** It [reads the directory](bug-K2-outdated-view-denies-region.md) instead.

**Test.** `http::retries::unknown_quantity_at_a_removed_region_is_checked_with_the_directory`.

**Cost.** An unknown quantity name gets 503 instead of 400 while the directory is unavailable.
