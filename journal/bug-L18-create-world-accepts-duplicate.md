# L18: a repeated `create_world` accepts a duplicate account ID

**Found by** an independent model tester of the host interfaces (`create_world_retry_duplicates_account.py`).

**Symptom.** With account 42 in two regions, the first call was refused and the second returned `Ok`. Both copies could be spent.

**Cause.** Each region was checked just before its submission. The first call had thus created region 0 when it found the
duplicate, and the second built and checked only the missing region. A corrected call that moved the account to region 1
produced the duplicate too.

**Fix.** Every call builds and validates all regions before it submits one. The same function checks each region again at its
submission, because `build_contents` need not return the same contents twice.

**Test.** `creation::duplicate_account_is_refused_each_time_and_creates_no_region` in the runtime tests.

**Cost.** `build_contents` runs twice per region. The time is unmeasured; memory still holds few regions at once.
