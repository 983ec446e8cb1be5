# N18: a backup right after a recovery held an old cut

**Found by.** An independent model tester of the operator's tools.

**Symptom.** `backup_after_directory_recovery_is_stale.py`: `backup` exited 0 with a balance of 1, after 1,000 were
acknowledged.

**Cause.** The recovered directory allocated an epoch before the regions had reported theirs. They answered the repeated
epoch with their retained cut.

**Fix.** Unless every region's leader has reported, the epoch is at least 1,000,000,000 times the number of lossy
recoveries.

**Test.** `audit_before_the_regions_have_reported_reuses_no_discarded_epoch`.

**Cost.** Epochs can jump once after such a recovery.
