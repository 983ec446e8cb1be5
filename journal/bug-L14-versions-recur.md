# L14: versions and feed positions recurred

**Found by.** An independent model tester of topology changes and audits, one of backups and restores, and a model
review.

**Symptom.** `inherited_state_reuses_version.py`, `added_account_reuses_version.py`,
`readded_region_reuses_versions_after_restore.py`: a `put` with an outdated `expected_version` got 200, and a feed
reader missed commands.

**Cause.** Inherited and imported entries kept their versions, although their keys had a history at the destination.
Only the regions of a backup skipped their numbers after a restore.

**Fix.** The leader raises the versions in `Inherit` and `ImportAccounts` before it logs them; doing so in `merge_state`
would have changed how stored records replay. A new region starts above all discarded numbers, its initial entries
included, if the directory had a lossy recovery or any region reports a skip. A flag in the directory would have missed
the worlds that are already restored.

**Test.** `inherited_entry_has_no_version_that_the_heir_used`, `added_account_has_no_version_of_a_closed_one` and
`region_added_again_after_a_restore_reuses_no_version_or_feed_position`.

**Cost.** One flag in each region's report. An addition waits for one region's report. An inherited region entry can
change its version.
