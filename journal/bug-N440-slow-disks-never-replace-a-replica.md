# N440: with slow disks, a lost replica is never replaced

**Found by** a model developer, whose test of N164 never reached the exchange of voters.

**Symptom.** Every sync takes 0.9 s, and a node is lost. Its groups add and remove a learner on the spare node every 6 s, and keep two voters indefinitely.

**Cause.** A node drops a replica without state after 2 to 4 s without a message. The leader's first message to a new learner waits for the commit of the entry that adds it,
and then for the sync of that commit: up to four syncs. The learner was gone by then, so the leader removed it and requested another.

**Fix.** The leader sends each learner that it has added a message every 0.5 s, which waits for no sync, until that learner acknowledges an entry.

**Test.** `healing::replaces_a_lost_node_if_every_disk_is_slow` failed before the fix.

**Cost.** The peer protocol gains a message, which is not sent if the snapshot is stored within 0.5 s.
