# Releasing a group without changing its log

## Problem

`region recover` had ten cases. Seven restarted a group from one replica, and recorded that on disks that may roll back, which caused nine
known bugs. With salvage for everything else, only the release had to stay: a majority survives, and waits to rejoin through a lost disk.

That was unsafe too. Let C pause while the group moves from A, B, C to B, C, D. A, no longer a member, gets a new disk, and B starts from an
old one, the group's only faulty disk. B and C then see a lost voter, and would serve the old history (H27). It also had to run without an
operator when every machine runs.

## Who must answer

| Option | Result |
|---|---|
| Only the survivors' voters | The model loses a commit in 16 steps |
| Every member | Safe if the list of members is current. One dead machine anywhere blocks every release, and a large cluster always has one |
| The directory's current placement | The model loses a commit in 17 steps: the placement returns to A, B, C while the group stays on D |
| The placement and the sources of unfinished moves | Not built. They are cleared on a leader's report, which may be stale, and omit the replacement of one node |
| The placement's version in the group's log, to fence old directives | Not built. It needs a new stored field and a commit per move |
| **Every node that the group was ever placed on** | Safe in the model. It costs a few bytes per group, and only a former node can block a release |

The directory's own release has no committed state to read, so it asks every member that any answering node knows. One execution remains
that no node can tell from a harmless one: the later voters joined after all answering nodes lost contact, and are cut off from them. It needs two
faulty disks in the cluster. We state it in the fault model, because otherwise three machines could never heal by themselves. A world of format 3 has no record of
its former nodes, and asks every member for each group.

A silent voter is lost only on an operator's word, which covers its machine, or its rack if all of that is silent. Without this, a zone loss
during a restart would have needed a salvage.

## One of two voters

0.3.0 restarted such a group from its survivor, and we expected it to need a salvage now. It does not. Once released, the survivor restores the lost
voter under its old ID, as it always did if it had kept running. The group's own quorum then continues.

## What the model found

`tests/model` in the replication crate applies a configuration on commit, as `raft` does. Its five default runs visit 1.5 million states in about 10 s.

- **A bug in our first version.** The survey saw the later voters on D, took the lost voter from D's joint configuration, and released B. B's rejoin
  then read only C, and served the old history. A release now also names the node with the longest log, which the rejoin must read.
- Reading the directory before the survivors' processes are known loses a commit, because B can restart in between. Hence the two rounds of probes.
- Restoring a voter before one's own rejoin is no bug, because the restored voter then waits for the same peers. We dropped that mutant.
- Our first model let a restored replica answer probes before its snapshot, and found two leaders in one term. The code never allowed that.

## Second faults that are visible

An automatic release turns two faulty disks from a blocked group into a silent loss. It therefore refuses what it can see: a survivor whose log was
truncated at a corruption in this start, and one that lacks an entry which a learner has applied.

## On real processes

Zirconia on 200 nodes: all were killed at once, and the disk of node 0, a voter of the directory, was emptied. Without an operator, its regions served after 14.9 s,
against at most 13.9 s for the others, and every check passed. That is one run of a development build on 12 cores with a shared disk, where the 200 starts dominate.

## Stored recoveries

The only voter of an unfinished recovery opens, and never leads. A log that such a recovery replaced may be the last copy, so it opens as a
replica under an ID that no configuration lists, and a salvage reads it. For the same reason, the announcement of such a voter deletes no replica any more.

## Upstream fixes of `raft`

Of the changes after 0.7.0, only pull request 557 concerns us: a reordered rejection can move a follower's next index to or below its matched one.
Upstream calls it an optimization. Here the log is compacted up to the matched index, so the leader would send a needless snapshot. `handle_response` already
corrected the index, and an assertion now checks it before each append.
