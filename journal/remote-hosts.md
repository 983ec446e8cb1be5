# Remote hosts

Paths omit `crates/zinc-flux-` and `src/`.

## Problem

Every game server is a Raft voter. One region that crashed its host stopped five others for 30 of 45 s, two servers that
lost their disks needed a lossy recovery, and a fleet cannot be scaled automatically. A *remote host* has no disk, vote or
certificate. It runs the same `RegionLeader` and `Tick` under a lease from the region's log, and *storage nodes* hold the replicas.

## The prototype

The commit "Prototype both data paths of remote hosts" adds `zinc-flux-host-prototype`, and the next one removes it. Its `compare.sh`
runs the ticks of `zirconia.toml` (7,570/s, 18 MB/s of records) on 198 host processes and six storage processes, with six 60 Hz regions per busy host.
The leader, link exchange, load generator, write-ahead log, Raft layer and TLS are the real ones. It has no commands, audits,
faults, log compaction or directory, so compare its rows with each other and not with the benchmark.

| Path | Record | Frame |
|---|---|---|
| Embedded | Each host is a Raft leader | Host to host |
| (a) Through the leader | Host, storage leader, Raft | Sender's storage leader after the commit, receiver's storage leader, host |
| (b) To the replicas, relayed | Host to two replicas at once and the third every 100 ms; it counts their syncs | Host, receiver's storage node, host |
| (b) To the replicas, direct | The same | Host to host |

Validation applies each record to a second state before it is logged: on the leader in (a), and on both eager replicas in (b). A storage node also verifies the
frames that it forwards. Path (b) has no log recovery, so its figures are a lower bound. In (a) the host still encodes the frames, which storage holds until the commit.

Medians (ranges) of three alternating runs of 2+5 s on one idle 32-vCPU EPYC host (family 25) with one disk. Commit latency runs from the seal until the host knows.
Border latency runs from the tick's due time until the neighbor's host holds the frame, between 60 Hz regions.

| Loopback | Host cores | Storage cores | Commit p50 / p99, ms | Border p50, ms | Border p99, ms | Network, MB/s |
|---|---|---|---|---|---|---|
| Embedded | 2.43 (2.30-2.50) | | 1.4 / 3.1 | 1.9 (1.8-2.1) | 3.7 (3.5-6.7) | 43 |
| **(a)** | 1.16 (1.05-1.22) | 2.12 (1.89-2.16) | 2.0 / 5.3 | 2.6 (2.2-2.8) | 6.2 (4.6-10.0) | 78 |
| (a) without validation | 1.02 (0.98-1.20) | 1.66 (1.63-1.93) | 1.4 / 3.5 | 1.9 (1.9-2.5) | 4.4 (4.1-6.5) | 78 |
| (b) relayed | 1.43 (1.33-1.59) | 1.72 (1.62-1.91) | 1.3 / 2.5 | 2.0 (1.9-2.5) | 3.5 (3.1-5.5) | 72 |
| (b) direct | 1.54 (1.45-1.54) | 1.33 (1.27-1.33) | 1.3 / 3.9 | 1.9 (1.8-2.0) | 4.7 (3.6-4.7) | 61 |

| With a round trip of 1 ms | Commit p50 / p99, ms | Border p50, ms | Border p99, ms | One-way trips of a frame |
|---|---|---|---|---|
| Embedded | 2.1 / 3.4 | 3.0 (2.9-3.1) | 4.4 (4.4-4.8) | 3 |
| **(a)** | 3.2 / 5.3 | 4.1 (4.0-4.4) | 6.4 (5.9-7.3) | 5 |
| (b) relayed | 2.0 / 3.4 | 3.6 (3.6-4.4) | 5.2 (5.1-8.0) | 4 |
| (b) direct | 2.0 / 4.2 | 2.8 (2.7-2.9) | 5.2 (4.2-5.3) | 3 |

Validating a record takes 10 µs at the median, 16 on average and 120 at the p99, which is a field checkpoint. That is 0.12 cores. With the frames' checks,
paired runs differ by 0.2-0.5 storage cores and 0.3-0.7 ms, because the prototype validates on its only network thread.

## Choice: (a), through the storage leader

It costs 1.1 ms more than embedded per millisecond of round trip at the median, and 2.0 at the p99, so "at most one round trip more" is just missed unless
validation leaves the network thread. Both are far below a frame. Its 3.3 cores are 35% more than embedded, and 4-14% more than (b).

Path (b) saves 0.5 to 1.3 ms, and loses on everything else:

- **Its host decides what is committed.** A corrupt host could release a frame or a reply early, and its frames never pass a node that has the sender's state.
- **A lease change is an election.** It must fence a quorum, find the longest log and repair the others, and rejoin, demotion, replacement and salvage would each
  need a second implementation. In (a) fencing is one comparison on one node, and Raft is unchanged.
- **Without a host there is no leader,** so commands would need a third mode.
- **The direct variant needs hosts to listen** and to authenticate each other, which means certificates.

**I had assumed that `apply_record` is the validation.** Of 12,000 single-bit errors in Zirconia's tick records (`--count-corruptions`), it refused 3,052 and accepted
8,948, after 27 of which a later record failed. None panicked. A changed amount still balances within its region. For a send that is only faulty physics, but a
changed *credit* creates units in the world. Validation must therefore cover everything that enters a region, and storage must build the frames.

## Design

### One leader, in two halves

| Type, in cluster `region/` | Holds | Runs on |
|---|---|---|
| `RegionWriter` | `RegionLeader`, `TickSchedule`, and `WriteExecutor` with its queue and gates | The lease holder; otherwise the Raft leader |
| `RegionServer` | `CommitQueue`, `LinkExchange`, reads, change streams, the transmission of deliveries, `Handover` | The Raft leader |
| `LeaseManager` | The holder, the host that is prepared next, and the writes that wait for either | A Raft leader with the storage role |

A writer sees its process only through the trait `WriterContext`. `LocalContext` calls the server directly, without encoding or validation, and
`RemoteContext` sends messages. An embedded node always has a local writer. So does a storage node while no host holds the region: it executes commands and
arrivals, and never ticks. `HostCore`, in `remote_host/`, is a second sans-IO core with sessions and a `RegionWriter` per lease. `Tick`, `Batch` and `Kernel` are the same in both modes.

### Where everything flows

| Traffic | Path |
|---|---|
| Frames | Between storage leaders, as in embedded mode. The receiver forwards them as `Input`: at once if they are urgent or the host's tick is within 100 ms |
| Commands from clients | Any storage node, the storage leader (token, limits, credit), `Write`, the host, `Append`, commit, reply |
| Commands inside a tick | On the host |
| A host's own requests | `Request` to a storage node, which routes it like any other. Tokens, members and recoveries need the scope `admin` |
| Reads, feeds, change streams, cuts, backups | The storage leader's committed state. They involve a host only for a marker, or for a cell read that needs a checkpoint |
| Topology steps | Storage recalls the lease, runs them locally, and grants it again |

A leader forwards half a caller's minimum credit per region at a time, so a backlog waits in its own queue, whose credits and turns control an overload. A write that waits
for the registry leaves that window after 250 ms.

### Sessions

A host keeps one *session* with every storage node, over server-authenticated TLS on the peer port, with a token of scope `host`. Messages (`message/host.rs`) are ordered, and none is
retransmitted within a session. `HostId` is random per process, so a restart is a new host. A session ends when the node's view lacks its token. A host's view has no tokens.

The first design let a host dial only the leaders of its regions, find a new leader itself, and report through storage nodes to a directory that stored the assignments. With a session
to every node, which costs 1,200 connections for 200 hosts and six nodes, all three disappear:

- **Leaders initiate everything.** A host never looks for a leader, and obeys the highest term.
- **Hosts send `Offer(region, rank, held epoch)` to every node.** That is all that a leader knows about the assignment, so **a takeover needs no directory.**
- **The directory's leader has a session with every host.** It sends each its regions, stores nothing, and rebuilds its table from the offers.

A host that owes a tick, or the answer to a write or to urgent input, is pinged after 50 ms of silence, and its session ends after 150 ms more. Every host is also pinged every 2 s, with a timeout of 3 s.
The network thread answers, so a slow tick is no silence, and `open_tick_timeout` covers hangs. A node whose own timer fires late waits another 50 ms, once.

### Lease

`Event::Lease(holder)` is a record of its own. Its log index is the **epoch**. `RegionState` stores the holder, the epoch and the number of
records since, which is the **sequence**. While a lease exists, every record of the group comes from its holder, so records need no further bytes.

**Invariant: a storage leader proposes a host's record only if its epoch is that of the last lease event in the leader's log, and its sequence is the next.** No clock affects this.

Every grant takes one path. The best offer's host *follows* the log: it gets a snapshot, answers `Prepared`, and then gets each committed record. The present writer stops, one event names the
successor, and `Grant` leaves when that has committed.

| Transition | The present writer stops because |
|---|---|
| Grant | The local writer appends a checkpoint |
| Planned move | A host offers a strictly better rank. The holder gets `Recall`, appends a checkpoint and sends `Release`. After 1 s without it, the lease is revoked |
| Revocation | The session has been closed for 20 ms, a tick has hung, or a record was refused. Accepted records precede the event and commit. Without a prepared successor after 50 ms, the event names nobody |
| Storage failover | It does not stop. The new leader finds the lease, and sends `Resume` with the next sequence if the host has a session within 200 ms. The host has kept ticking, up to 64 records, and resends them |

At each transition the origins of unanswered writes retry, and their keys deduplicate them. The leader also requests full frames and resends its deliveries, because the previous writer
may have taken input and receipts that it never logged. A new term whose lease is not resumed runs a local writer first, which skips the numbers that an old disk may have lost.

A host keeps its records until `Revoked`. Its ticks up to the reported sequence are `Committed`, later ones `Discarded`, and without a sequence `Unknown`. A host that has missed `Revoked`
still offers its epoch, and any leader whose log is past that answers it.

**The first design lost events in a storage failover.** A record could commit without the old leader reporting its arrivals, and the host, which kept the region, had no reason to look for
them. Each replica therefore retains the events of at least 64 records, and `Resumed` says which the host has. A leader that lacks some grants the region anew.

**It also lost leases to audits.** A resent record could log a marker that only the old leader had seen, which the promise check met twice in 80 s. The leader now sends the host a checksummed
summary of the markers that it forwards, and `Resumed` returns it.

The standby of a region with a snapshot of 1 MiB or more follows the log all the time, in batches of 100 ms.

### Crashes

`FailureHistory` stays on the replicas. A lost host counts against a region only within 2 s of its first tick there. After two such losses the region is a *suspect*, and a host prepares one
suspect at a time, so the third loss, which pauses the region, is its own. A region that crashes every host thus costs four hosts, and then one per pause. Counting the first loss too would save
one host, but after two unrelated kills in a row innocent regions would resume one per 2 s. A panic, a hang or a refused record is attributed exactly.

### Validation

Ledger `RecordValidator` holds a clone of the state with every accepted record, in place of the leader's copy. [Its journal](record-validation.md) has the checks.
After a refusal it is partly changed: the leader drops it, revokes the lease and counts a failure. Replicas log nothing of that record. A record from 128 KiB on, and the first
one of a large region, is validated in a job that owns the validator (`lease/validation.rs`). Smaller ones take about 10 µs, less than the two wake-ups of a job.
A job takes all waiting records. With one job per record, a region whose jobs ran later than its tick period never caught up, in 8 of 400 simulated seeds.

A host answers only the writes that it was sent, with one result per command. Storage itself builds the receipts of deliveries and the results of cuts and traces, from the committed state.

An embedded leader has no use for validation, because the same process holds the replica.

### Idle accounts

A host holds packed pages without states, and reads a state from storage by its account's ID. See [the journal](host-accounts.md).

## Results

`tests/cluster/remote_hosts.rs` asserts the targets in virtual time, with 1 ms per packet and per sync. It replaces the storage leader by a kill, a partition or a handover at every step of each
transition, while commands arrive. [Performance](../docs/performance.md) has the pauses of real processes.
