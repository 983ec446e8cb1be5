# H6: a replica whose snapshot takes over 4 s to arrive is never created

**Found by** an independent model tester of replication.

## Symptom

At 50 Mbit/s, an emptied node received 515 MiB in 90 s for a region of 50 MiB, and still had no replica (`slow_snapshot_never_installs.py`).

## Cause

A replica without state was dropped after 2 to 4 s without a message. Its snapshot is one packet, and the leader's heartbeats queue behind it. The snapshot
then arrived for an unknown replica ID, and the leader started again.

## Fix

The replica stays while parts of a slow packet arrive from a node that has addressed it, so the timeout measures absent progress. A packet is slow after 100 ms.
Counting every partial packet would keep an abandoned replica for as long as its former leader's node is busy.

## Test

`snapshots::snapshots_that_take_ten_seconds_in_total_are_each_installed_once` in `zinc-flux-replication` fails without the fix.

## Cost

One more store per received message; unmeasured. No format or protocol changes.
