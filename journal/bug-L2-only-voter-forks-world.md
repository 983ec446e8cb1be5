# L2: the only voter of a recovery returns and forks the world

**Found by** two independent model testers, of replication and of operations.

## Symptom

A recovery without a partner left node 0 as the only voter. It restarted after other nodes had recovered the groups, or from a disk of
that time. It led a second directory, grew the old regions onto a new node, and later deleted the replicas that held acknowledged commands
(`single_voter_returns_and_erases_commands.py`, `old_disk_after_recovery_forks_world.py`, `returning_survivor_runs_second_directory.py`).

## Cause

A rejoin reads the other voters and the planned nodes, and this configuration named none. It also announced its configuration, whose
forced term could exceed that of the history with the commits.

## Fix

A forced configuration now never stores planned nodes: the process keeps them in memory. That identifies it without a new field, also on
disks of format 2 that had no partner. After a restart such a voter is *stranded*. It finishes no rejoin alone, announces no configuration,
and other replicas ignore its log. It follows its own later configuration, is replaced by any leader that has continued without its
node, or is released by `region recover` under the rule of L1. A directory with one voter publishes no view, because the view's version
would hide the changes of the history that replaces it.

Rejected:

- Asking the planned nodes. A competing recovery need not include them.
- Recognizing a recovery by its term. The attempts to create an added region skip 1,024 terms too.
- Yielding to a quorum that reports another configuration. A demoted replica and one old disk would then delete the only current copy.

## Test

`recovery::histories` in `zinc-flux-cluster`: `the_only_voter_of_an_abandoned_recovery_joins_the_later_history`,
`a_disk_from_the_time_of_a_recovery_catches_up` and `the_only_voter_of_a_recovery_needs_another_after_a_restart` failed before the fix.

## Cost

Availability: a node that restarts before its recovered groups have a second voter needs another recovery, with `--accept-data-loss` if
two other machines are silent. No stored format changes. Speed is unmeasured; only restarts and probes run new code.
