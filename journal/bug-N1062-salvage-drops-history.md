# N1062: A salvage dropped the history that was not archived yet

**Symptom.** The output had each region's history position but not its entries. The archive listed a gap even after a salvage that lost no commit, and
did not mark the entries of discarded commits.

| Option | Why not |
|---|---|
| The salvage writes to the archive | It needs the store's credentials and one more option, in an emergency |
| Frozen nodes answer the archiver | The archiver may be down too, and a group without a quorum has no leader |
| The successor continues the same recording | Adjustments have no entries, so the sums would be wrong after a lossy salvage |
| **The successor inherits the entries, as an heir does** | Chosen |

**Fix.** The output keeps each region's unacknowledged log, and a restore turns it into an inherited one. Sequence numbers continue, so the archiver's cursors and
acknowledgements needed no change. A `SalvageRecord` has each region's range. It travels in the output and in the successor's directory, until an archiver has committed it
to the manifest. There it decides which world an entry belongs to, and which archived entries are discarded. Records accumulate over several salvages.

**What remains.** A lossy salvage still lists a gap, because a lost commit's entries may never have been read. It includes a deposed leader's uncommitted
records, whose entries can have the numbers of other, archived ones; those are then not marked.

**Tests.** `archive::lineage::history_that_the_archiver_has_not_read_survives_two_salvages` and `archive_marks_the_commits_that_a_salvage_discards`.
