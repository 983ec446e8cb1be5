# Positions and versions after a restore

## Problem

After a backup at feed sequence 1, ten commands, a restore and twelve more, a reader at 10 silently got three commands, and a `put`
with a discarded version overwrote a newer value. A lossy `region recover` has the same effect.

## Options

| Option | Result |
|---|---|
| Add a constant, as etcd's `--bump-revision` does | Two restores of one backup get the same numbers |
| Put a random epoch into the high bits | Successive restores are unordered, so a reader can wait above the end. Numbers exceed 2^53 |
| Add a world ID to every cursor and version | Breaks every released client, and does not cover a recovery |
| **Skip to the Unix time in microseconds, plus random bits** | Ordered and unique while the clock is roughly right, and improbable to collide otherwise |

The skip is a record of the first leader, not a step of `restore`, so one mechanism serves restores and recoveries. A recovery shows
in the Raft term. Every region skips to about the same number, so an account cannot carry a discarded version to a region that would
issue it again.

A one-node world cannot tell a restart from an old disk. It skips versions at every restart, which costs nothing. Skipping feed
positions too would make every released reader report a gap at each restart, so that remains a documented limit.

## Testing a restored world

The simulator audited a restore's snapshots but never ran them. `workload_matches_the_clients_model_through_restores` continues one random workload through two
restores, half of its seeds after a lossy recovery of the directory. It compares totals, balances, locations and versions with the clients' model.

| Disabled fix | Failure |
|---|---|
| [L7](bug-L7-removal-after-restore.md), with the version skip of a restore, which would mask it | Seed 1: the world's total lacks a region |
| [L14](bug-L14-versions-recur.md), for added regions | Seed 0: a version is used twice |

It cannot see L13, whose mistake was in the command line. Its first version had no account in transit at any cut, so it delays packets and asserts that coverage.
