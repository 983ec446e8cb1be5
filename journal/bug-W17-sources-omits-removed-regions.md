# W17: `sources` omitted removed regions silently

**Found by.** An independent model tester of backups and restores.

**Symptom.** `sources_omits_removed_region_silently.py`: 5 instead of 1,000,005, without a note.

**Cause.** Reports from feeds list only present regions.

**Fix.** A note names the removed regions, and the grouping that includes them.

**Test.** `sources_name_a_removed_region_whose_commands_they_omit`.

**Cost.** Without `--region`, these reports need the directory.
