# N1341: A busy leader denied a cut snapshot that it retained

**Found by** a review of commit jobs. Fixed.

**Symptom.** The read got `cut_evicted`. That fails the download of a region without another copy of its snapshot: a large one, or one in a one-node world.

**Cause.** The read handled the postponed commits, of which one went to a commit job. It then waited with the other reads, which resume behind the lookup of retained snapshots.

**Fix.** A snapshot's read never waits for a commit job.

**Test.** `apply_jobs::cut_snapshot_is_served_while_commits_are_postponed` in the cluster's tests.
