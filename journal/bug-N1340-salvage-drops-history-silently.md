# N1340: A salvage dropped a region's unarchived history without naming it

**Found by** a review of the salvage of damaged replicas. Fixed.

**Symptom.** With one unreadable segment, the report had no adjustment, and the salvage needed no `--accept-data-loss`. A damaged segment of the feed, which no salvage keeps, dropped the intact history too.

**Cause.** The node discarded both kinds of segments together, and reported only accounts.

**Fix.** It drops the feed's segments first. If a damaged blob remains, the report has the adjustment `lost_history`.

**Test.** `account_history::salvage_*` in the cluster's tests.
