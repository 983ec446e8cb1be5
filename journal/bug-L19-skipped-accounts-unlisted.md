# L19: an addition dropped accounts without listing them

**Found by.** An independent model tester of topology changes and audits, and a model review.

**Symptom.** `skipped_account_unreported_after_failover.py` listed 26 of 27 skipped accounts, and
`skipped_accounts_truncated.py` 64 of 300.

**Cause.** Only the first response to a step had its list, and the directory truncated the result.

**Fix.** The region logs the skipped IDs of its latest step and returns them for a repetition. A new form of the
directory's command keeps them all; stored entries still truncate.

**Test.** `repeated_import_lists_its_skipped_accounts_after_a_failover` and `result_lists_every_skipped_account`.

**Cost.** Format 3 adds a region event, a snapshot field and a directory command. A retained result takes 8 bytes per
skipped account.
