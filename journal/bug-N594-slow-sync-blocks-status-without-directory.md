# N594: After a slow sync, `status` fails without the directory

**Found by** runs of the process tests with stalls of the disk, in `partitions::a_recovery_from_one_replica_needs_each_other_node_stopped_or_declared`.

**Symptom.** Two of three nodes are down. If the survivor's last sync took over 0.75 s, every `status` ends with 503, "the request timed out".

**Cause.** A node asks the directory for 1 s, and then the other nodes for 1 s. Like every request to a leader, the first waited four syncs longer,
which exceeded the caller's 5 s. A node without a quorum rarely syncs, so the measurement stayed.

**Fix.** The request for the status gets no time for a commit, because it needs none (`request/outbound/protocol.rs`).

**Test.** `health::disks::a_slow_disk_does_not_delay_the_status_without_the_directory`, which fails without the fix.

**Cost.** While slow disks prolong an election of the directory beyond 1 s, `status` comes from the nodes' reports instead of waiting.

**In the dashboard.** The same bug failed "follows a cluster over HTTPS as its nodes die and return" once: the page said "No node answers" beside one live node.
A status that takes 3.5 to 4.5 s ends between the page's timeout and its next request, every time. With the fix reverted, writes delayed by 450 ms while
the majority dies gave that failure in one of two runs, and a status of 4.2 s in the other. With the fix, delays of 450 to 1,000 ms gave none.
