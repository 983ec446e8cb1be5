# N146: a recovered directory took a region's borders from an outdated replica

**Found by** an independent model tester of [N73](bug-N73-backup-omits-blocked-region.md)'s fix (`stale_replica_hides_border.py`).

**Symptom.** A lossy recovery of the directory discarded the addition of a region and of a border, while that region's nodes were down. The
first of them to return had missed the border. The topology lacked it, and after the region's removal, audits and backups failed.

**Cause.** N73's fix recorded the shape that any replica without a leader reported, and nothing corrected it after the recovery had ended.

**Fix.** Such a region is listed without borders, and stored as unverified. Its leader's first report adds the borders and the placement.
An heir's report removes it, also after a later change.

**Test.** `outdated_replica_of_a_discarded_addition_hides_no_border`.

**Cost.** Topology changes get 503 until that region has a leader, as they do if it is found during the recovery. One field in format 3's snapshot.
