# N1050: A removed region's feed had a gap

**Symptom.** The heir takes the 2 MiB of commands in memory, but not the up to 256 MiB on disk. A reader that was further behind got a gap.

| Option | Why not |
|---|---|
| The heir's record holds them all | Any busy region with a reader has megabytes on disk, whether or not the reader lags. The heir's commands would wait for that record |
| The removal waits for the retention time | The region's remaining accounts would get 503 for a minute |
| **The removed region serves them** | Chosen. Its replicas already outlive the removal for the sake of cuts, and nothing is copied |

**Fix.** Readers stay at a removed region while it has replicas, and the directory keeps those for another 60 s if they have commands on disk. After that, or after 1 s without a leader, readers go
to the heir.

**Test.** `reader_that_is_far_behind_finishes_the_feed_of_a_removed_region`.
