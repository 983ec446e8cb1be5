# W16: `sources` counted a removed region twice

**Found by.** An independent model tester of topology changes and audits.

**Symptom.** `sources_counts_removed_region_twice.py`: during a removal, 1,000 units appeared in the region and in its
heir.

**Cause.** The command took its regions from the status, and their totals from a later cut.

**Fix.** It reads the regions of that cut, and takes another cut if a removal or a move has lost one of them.

**Test.** `sources_count_each_region_once_during_removals`, which races removals, so a regression fails it only in some
runs.

**Cost.** None.
