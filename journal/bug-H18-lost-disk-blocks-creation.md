# H18: one lost disk during `init` or `restore` blocks the creation

**Found by** two independent model testers, of backups and of replication.

## Symptom

Every repetition of `init` ended with missing regions (`creation_cannot_resume_after_one_lost_disk.py`, `lost_disk_during_init_blocks_creation.py`).

## Cause

A new group has one voter. If that lost its disk after a learner had a copy, the copy counted as an existing group, although no learner can
campaign. Registry shards and the directory had the same check.

## Fix

The creator supersedes a group, at a higher term, if all its nodes answer, each replica still depends on the first voter, that voter's node has no
replica, and no node has left a grown configuration.

The view's `is_running` is not the safety argument, because an old disk and a delayed upload could pass it. A group serves only after a second replica
holds the entry that ends its growth, so hiding that entry takes two faulty disks.

## Test

`creation::resumes_after_the_creator_of_a_group_loses_its_disk_in_any_step` in `zinc-flux-cluster` covers a region, a shard and the directory. It failed before the fix.

## Cost

Two peer messages gain a field. No stored format changes.
