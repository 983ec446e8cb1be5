# Replication: rejoin, fencing and membership change

## Problem

Raft assumes that a disk keeps what it confirmed. A server restored from a 2-second-old image breaks
that with valid checksums. Earlier prototypes had shown a rejoin rule that is safe with three fixed
voters. Its combination with replica replacement had been reasoned about but never run.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| `RawNode` or `Raft` | `RawNode`'s `Ready` clones entries into several vectors and delivers commits only up to the leader's own sync | `Raft` directly. A leader with a slow disk then commits through its two followers. The cost is that `replica/persist.rs` owns the persistence order |
| Timers | `tick()` per group, with quiescence; or liveness per node | Per node, and `tick()` is never called. That removes `raft`'s `thread_rng` from every decision, and an idle group writes nothing |
| Fence | Per replica; or per node | Per node. Every replica of a node restarts together, so one challenge-response handshake fences all shared groups. Each message carries 8 bytes of session |
| Order of random incarnations | Trust the latest message; or a challenge | A challenge. Otherwise a delayed handshake of a dead process would fence out the live one |
| Second process with one identity | Fence in memory; or store accepted incarnations | Stored. With a fence in memory only, a restarted peer accepts the stale process, and each process has a quorum |
| Creating a group | Three replicas at once; or one voter that grows | One voter, so that creation, replacement and forced recovery are one mechanism. Its configuration lists the planned nodes, because a disk from that moment names no peer to ask |
| Restarted learner | Rejoin; or replace | Replace. Its rejoin would wait for the dead voter that it is replacing |
| Rejoin beside a wiped peer | Proceed, since the wiped disk is the one permitted fault; or block | Block until `region recover`. Proceeding is right inside the fault model but loses commits silently just outside it |

## What failed

`tests/groups/random_schedules.rs` runs 150 actions per seed on 5 nodes and 2 groups. A quarter of
them start a membership change; others roll a disk back to an arbitrary earlier image.

| Version | Failing schedules | Cause |
|---|---|---|
| First | 3 of the first 7, and a scenario test | The change passed to `raft` never removed the outgoing voter |
| Second | 81 of 1,600 | A replica that applied its own removal stayed on its node and prevented a new replica there |
| Third | 1 of 6,400, **a lost commit** | See below |
| Third | 1 of 6,400 | `recover_group` judged the quorum by a stale configuration |
| Fourth | 0 of 40,000 | |

The lost commit came from a wrong argument: "if the newest log leaves the joint configuration, every
committed entry is on a majority of the incoming voters, so only their logs set the floor". `raft`
switches configuration when it *applies* an entry. An entry that follows the joint entry can thus commit
under the old voters alone. In seed 331 it was on the leader, whose disk was then rolled back, and on the
outgoing voter, whose log was ignored. The floor now includes outgoing voters until their removal is
known to be committed.

The opposite error blocks a group forever: a learner that holds the longest log sets a floor that no
voter reaches, and cannot campaign itself. Incoming voters therefore do not set the floor while the newest
configuration is joint, and a leader with fewer than three voters sends entries only after its own sync.
