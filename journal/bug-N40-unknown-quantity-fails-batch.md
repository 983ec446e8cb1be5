# N40: one unknown quantity failed its batch without the directory

**Found by** an independent model tester of the fixes to requests.

**Symptom.** While the directory was down, a batch with one mistyped quantity gave 503 for its 100 valid commands
(`unknown_quantity_fails_batch_without_directory.py`). 0.2.0 executed them.

**Cause.** The fix of [K4](bug-K4-retry-at-removed-region-gets-410.md) reads the directory, and returned that read's error for the whole region.

**Fix.** Only the commands with an unknown quantity get the error. The others wait at most 2 s for the read, which keeps the batch's order.

**Test.** `http::retries::unknown_quantity_fails_alone_without_the_directory`.

**Cost.** Such a batch takes 2 s while the directory is down.
