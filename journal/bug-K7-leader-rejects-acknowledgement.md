# K7: a leader rejects an acknowledgement beyond its log

**Found by** the simulator, with seeds 310155 and 1052335.

## Symptom

After a disk fault, the leader of a group with seven or eight entries rejected a follower's acknowledgement of a later index.

## Cause

The only voter of a newly added region restarted on an old disk. It adopted terms only from other voters, so it led a term again while a learner
held other entries of that term. That breaks log matching. No acknowledged command was at risk in that state, because a group with one voter serves none, but
the group could stop growing, and a learner could count as holding an entry that it lacked.

## Fix

Such a voter discards its learners and grows again, above all their terms. It keeps its replica ID, because a second rollback would otherwise delete the
only voter. If a learner already holds the joint configuration, the voter tells it that this entry is committed, and follows it.

The first version ignored the only voter of a recovery here, as other rejoins do since L2. A disk from the creation would then have replaced that voter.

Since [N176](bug-N176-creation-disk-regrows-without-view.md), the voter does not grow again by itself: its creator supersedes the group.

## Test

`old_disks::only_voter_of_a_growing_group_restarts_on_an_old_disk` in `zinc-flux-replication` rolls the disk back in each millisecond of the growth, and failed
before the fix. Both seeds failed immediately before the fix and passed with it. They depend on the timing of every message, so the test replaces them.

## Cost

A restart during a group's first milliseconds sends its snapshot again. No format or protocol changes.
