# H14: A backup that had run for 20 s did not retake a lost cut

**Found by** an independent model tester of backups.

**How it showed.** One `region move` during a 40 s download made `backup` exit with 3 (`long_backup_does_not_retake_lost_cut.py`).

**Cause.** `--timeout` was compared with the total time, download included.

**Fix.** A lost cut is retaken at least four times, whatever the time, and the delay before a retake is at most `--timeout`.
Counting every download as progress was rejected: a backup that always outlasts its cut would never end.

**Test.** `cut_that_is_lost_after_the_timeout_is_retaken_a_bounded_number_of_times`.

**Cost.** A backup whose cuts are all lost fails after five downloads instead of one.
