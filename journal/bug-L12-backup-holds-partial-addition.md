# L12: a backup held a part of an addition

**Found by.** An independent model tester of backups and restores, and one of topology changes and audits.

**Symptom.** `restore_keeps_half_of_region_addition.py`, `restore_keeps_partial_addition.py`: a restored region had
under half of its accounts, and the repeated `region add` was refused.

**Cause.** A region joins cuts after its staging, before its borders and account batches. The backup does not hold the
rest of the change.

**Fix.** A cut that retains state waits until no addition is past its staging, and no addition begins meanwhile. The
condition is checked again when the epoch commits. An earlier attempt stored incomplete changes in the backup and
resumed them. That needed new endpoints, left exports partial, and started a world that was not whole yet.

**Test.** `backup_has_all_of_an_addition_or_none_of_it` and `blocked_addition_refuses_a_backup_and_delays_no_audit`.

**Cost.** Backups and exports wait for additions in progress. A blocked addition makes them fail with its version, after
10 s per attempt. Plain audits do not wait. Partial additions in existing backups stay partial.
