# Remote hosts

This is a design with a measured data path. None of it is in the product. Paths omit `crates/zinc-flux-` and `src/`.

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

`Leadership` in cluster `region/leadership.rs` splits along a line that it almost has.

| Type | Holds | Runs on |
|---|---|---|
| `RegionWriter` | `RegionLeader`, `LinkInbox`, `TickSchedule`, and `WriteExecutor` with its queue, gates, `MessageRouter` and `CellReads` | The lease holder; otherwise the Raft leader |
| `RegionServer` | `CommitQueue`, `LinkExchange`, `ReadQueue`, `ChangeTracker`, the transmitting part of `DeliverySender`, `Handover` | The Raft leader |

`Leadership` becomes a `RegionServer` and a `Writer::Local(RegionWriter)` or `Writer::Leased(Lease)`. Embedded mode always has the first. So does a storage node
while no host holds the region: it executes commands and arrivals, and never ticks. Local halves call each other directly, without encoding or validation.

`RegionWriter` gets no `Context` and no `RegionState`. It takes a `WriterContext` (time, the group's time range, configuration, view, format version, slices,
credits, account jobs, metrics) and this trait:

| `WriterOutput` method | Local | Remote |
|---|---|---|
| `append_record(record, tick, responses, urgency)` | `CommitQueue::propose_record` | `Append` |
| `respond(reply_to, result)`, for refusals that no record backs | `Context::respond` | `Append` without a record |
| `send_request(request) -> RequestId`, to the registry or the directory | `send_request_as` | `Request` |

Of the committed state the writer now reads only the pointer version, the epoch, the tick and whether a state is loaded. `CommitProgress` carries the first three,
with the count and the size of the uncommitted records. The fourth comes from the leader's own table.

In the ledger, `LinkInbox` takes over what `collect_input` reads from each `LinkSession`: received transfers, the acknowledgement, the halo and halt causes, plus the
marker and the peer registry. `collect_input`, `has_urgent_input`, `apply_urgent_input` and `drain_closed_links` take it instead of the exchange.
`SealedTick::finish` returns the `TickOutput` instead of pushing it.

### Where everything flows

| Traffic | Path |
|---|---|
| Frames | Between storage leaders, exactly as today. The receiver drains its inbox into `Input`: at once for urgent input or a host of 10 Hz or more, otherwise 25 ms before the host's tick |
| Commands from clients | Any storage node, the storage leader (token, limits, credit), `Write`, the host, `Append`, commit, reply. One round trip more than today; not measured |
| Commands inside a tick | Unchanged, on the host |
| A host's own requests | `Request` to a storage node, which routes it like any other, with the host token's caller |
| Reads, feeds, change streams, cuts, backups | The storage leader's committed state, with ReadIndex. They never involve a host, except a cell read that needs a checkpoint, which is a write |
| Topology steps, evacuation, `ConfirmRecovery` | Storage recalls the lease, runs them locally, and grants it again |

### Connections and messages

A host dials the peer port of each storage node that leads one of its regions, with server-authenticated TLS (ALPN `zinc-flux-host`), and presents a token of scope `host`.
It needs only the authority's certificate, as clients do. Packets are those of `Outbox`, with their checksum. One connection is one *session*: messages are
ordered, none is retransmitted within it, and a queue that overflows closes it. `HostId` is a random 64-bit number per process, so a restart is a new host.

| Host to storage | Contents |
|---|---|
| `Hello` | World ID, format versions, token, `HostId`, name, build label, zone, capacity in cores |
| `Report` | Each second, to one node: tick cost and lateness per region, ready regions, whether it drains |
| `Resume` | Region, epoch, the first and last sequence that it retains |
| `Append` | Region, epoch, sequence, record, its CRC-32 from the seal, input tags, responses by `WriteId`, urgency. For a tick: halos, link conditions, the delay to the next one |
| `TickFailed` | Region, epoch, tick, panic or hang |
| `Release` | Region, epoch, last sequence; after a field checkpoint |
| `Request`, `ReadBlob`, `RefreshInput`, `Pong` | |

| Storage to host | Contents |
|---|---|
| `Welcome`, `View` | The storage nodes' addresses, the host's assignments with their leaders, and what `ViewGate` needs |
| `Prepare` | Region, and a snapshot's manifest and data at a log index |
| `Grant` | Region, epoch, the records after that index, `HistoryContext`, the pause deadline |
| `Resumed` | Region, epoch, the next expected sequence |
| `Input` | Region, epoch, and per link: base and last sequence, lanes, parcels, acknowledgement, halo, tag. The marker and registry |
| `Write` | Region, epoch, `WriteId`, `AnyRegionRequest`, whether it is resent |
| `Committed` | Region, epoch, sequence, `CommitProgress`, and the host events of those records |
| `Recall`, `Revoked` | Region, epoch, reason; the second with the last sequence that will commit, if that is known |
| `Response`, `Blob`, `Redirect`, `Ping`, `TimeRange` | |

`Committed` rides on the next `Input` or `Write`, or leaves after 20 ms. The prototype woke a host for each, and for each frame. A busy host should poll its socket at the
start of a frame instead, as `transport/polling.rs` does. A storage node forwards at most one credit window of `Write` per region, so overload control stays there.

### Lease

`Event::Lease { holder: Option<HostId> }` is a record of its own. Its log index is the **epoch**. `RegionState` stores the holder, the epoch and the number of
records since, which is the **sequence**. While a lease exists, every record of the group comes from its holder, so records need no further bytes.
The event needs the upgrade gate, and a restore, an import and a salvage clear the lease.

**Invariant: a storage leader proposes a host's record only if its epoch is that of the last lease event in the leader's log, and its sequence is the next.** No clock affects this.

| Transition | Steps |
|---|---|
| Grant | The local writer checkpoints and stops, as in `Handover`. The leader proposes the event, and sends `Grant` when it has committed. The host builds `RegionLeader::new`, and emits `RegionAcquired` with the epoch as its term |
| Planned move | `Prepare` to the successor while the holder still ticks. When it reports ready: `Recall`, the holder's `RegionReleased`, checkpoint and `Release`, then one event that names the successor. The pause is two commits and the tail's replay. After 1 s without `Release`, revoke |
| Revocation | The leader stops accepting, proposes the event for the successor or for nobody, and continues after its commit. Accepted records precede it and commit. Unanswered writes run again on the next writer, where their keys deduplicate them. `LinkExchange` is created anew, because the host took uncredited input |
| Storage failover | The new leader finds the lease, creates no writer, and waits 200 ms for `Resume`. The host tries the other replicas at once, resends from the expected sequence, and has kept ticking, up to 64 records. Responses are not resent, since their origins retry |

A closed session revokes at once unless the host reconnects within 20 ms. Silence counts only while something is due: a tick is 50 ms late, or a `Write` or urgent
`Input` is unanswered. The leader then pings, and revokes after 150 ms. Idle hosts thus cost nothing. The network thread answers pings, so a slow tick is no silence, and
`open_tick_timeout` covers hangs. A leader whose own process was stalled restarts these timers.

A host drops a region on `Revoked`, or when `Resume` meets another epoch. Its ticks up to the reported sequence are `Committed`, later ones `Discarded`, and without one `Unknown`.
`CommitId` is the region, the epoch and the epoch plus the sequence, which still orders them. An `Input` whose base is not the held sequence is dropped, and `RefreshInput` obtains a full frame.

### Validation

Ledger `RecordValidator` holds a clone of the state with every accepted record. It replaces the leader's copy, so storage needs no more memory than today. The fault model is a
host that corrupts its memory or runs a wrong build, not one that attacks: it can create units through sources anyway.

| Check | Prevents |
|---|---|
| Size limit, format version, CRC-32 | Damage after the seal |
| `apply_record`, inside `catch_unwind` | A record that stops three replicas |
| Only events that a writer produces; a marker, quantity, bound or mode only with the value that storage forwarded | A false cut or configuration |
| Each credit, arrival, acknowledgement, received delivery and released delivery matches its **input tag** | Units that nobody sent; a parcel that is dropped before it has arrived |
| Escrow stays within its bound, and no field total is negative | A state from which no leader can start |

A tag is a 64-bit hash that storage computes and the host only copies. For a link it covers the sequence and the sender's cumulative checksum, which every frame has, and
separately the acknowledged sequence and totals. The validator keeps the running checksum of the applied counters with `summarize_section`, and recomputes the tag from the record.
For a delivery it covers the stream, the number and the contents. Its seed is the region and the epoch, so a new storage leader can check resent records without
the frames that its predecessor saw.

The validator also returns the `TickOutput` and the `DeferrableRecord`, which follow from the record and its state. Only halos and responses are taken on trust, and neither holds units.
After a refusal it is partly changed: the leader drops it, revokes, counts a failure, and raises an alert. Replicas log nothing of that record. Validate on the apply thread, as jobs
that own the validator, with one job per packet; tiny records may stay inline. Measure both.

The fuzz target's oracle is: after any accepted sequence, followers apply it, `RegionLeader::new` and its first checkpoint succeed, and an audit of the two-region world balances.
An embedded leader has no use for validation, because the same process holds the replica.

### Assignment

The directory stores the hosts and, per region, a `primary` and a `standby` host. Hosts are not members: adding or losing one changes no Raft group. Storage nodes pass
`Hello` and `Report` on with their own reports. A host is forgotten 10 s after its last session.

- Both hosts get `ReplicaAssigned`, load terrain and call `set_region_ready`. A storage leader grants to the primary if it is ready, otherwise to the standby, and otherwise to
  any ready host that it has a session with. **A takeover therefore needs no directory,** which later makes the holder the primary and picks a new standby.
- A small region's snapshot travels with the grant. From 1 MiB of snapshot data, the standby keeps a `Prepare` and receives the committed records lazily.
- Reuse `control/placement` with hosts as bins: measured tick cost against capacity, neighbors together, hysteresis and the move budget. The standbys of one host are spread over
  several others, in another zone. The regions of a host prefer one storage leader, so that they share packets.
- `request_shutdown` drains a host by planned moves. A new region goes to the newest build label.
- `FailureHistory` stays on the replicas. When a host dies, each of its regions scores one crash, and goes to a host that has no other region with a recent one, if there is such a host.
  Three crashes in a row pause only that region. A panic, a hang or a refused record is attributed exactly.

### One `NodeHandle`

`HostCore`, in cluster `remote_host/`, is a second sans-IO core: sessions, leases and a map of `RegionWriter`s. `Driver` holds `enum Core { Node(NodeCore), Host(HostCore) }` for the dozen calls that
ticks, events and requests use, and no log writer or listener for a host. `RemoteHost::connect` returns a value that dereferences to `NodeHandle`, as `Node` does. `Tick`, `Batch`,
`run_scheduler` and `Kernel` do not change. `get_config` returns a `NodeConfig` without a data directory, and `inspect_core` becomes internal or returns an `Option`.

C gains `zf_node_connect`, which returns the same `ZfNode`, and C# `Node.Connect`. `create_world` and audits are requests already. `take_frame_shift_s` returns 0, since a storage
node syncs continuously.

### Cold accounts

`Prepare` has the manifest, so the host needs the packed pages, about 40 bytes per account, and fetches them before it reports ready. State blobs stay on storage: the host opens them with
`Blob::from_source`, whose `BlobSource` sends `ReadBlob` on a second, blocking connection. `StateGate` and the account jobs then work unchanged, and the rare write that reads a state itself
waits one round trip instead of one disk read. A failed read releases the lease.

Each replica packs on its own, so blob IDs differ between them. The lease therefore pins the `Blob` handles of its snapshot on the node that sent it, for as long as the session lives.
The host never packs. When its decoded accounts exceed the budget, or that node is lost, the current leader sends the manifest of its packed pages with their log index. The host adopts them, as a
local leader adopts its replica's, and sweeps. **This is the least certain part:** the table's generations are local, and must be mapped to sequences. Until it works, a regrant to the same host has the same effect.

## Work for four engineers

The first 15 minutes fix the seams: B lands `message/host.rs`, A the empty `LinkInbox` and `RecordValidator` signatures, and C `WriterOutput`. C's split of `leadership.rs` must land by minute 30, and
nobody else edits that file before.

| Engineer | Builds | Done when |
|---|---|---|
| A, ledger | `LinkInbox` and its encoding, the lease event and its snapshot field, `RecordValidator`, tags, the fuzz target; then cold accounts | The validator's `TickOutput` equals the leader's in a property test, and no accepted bit error unbalances an audit |
| B, storage | `region/lease.rs`, sessions and tokens, forwarding of writes, takeover timers, failure scores, `role = "storage"` | Cluster tests cover each transition, with a storage failover at every step |
| C, host | The split, `HostCore`, `Driver`, the host's transport, `RemoteHost`, C and C#, `host run`, `up --hosts` | The planet and rivers run unchanged in both modes |
| D, control and proof | Assignment, `status`, metrics and dashboard, the simulator, the benchmark, the promise check, the manual | Every workload runs with `deployment.storage_node_count` |

- **Simulator.** A host is a process with a `HostCore`, the existing `node/host.rs` loop, and no disk. Sessions are ordered streams that can stall or close. New faults: kill one or all hosts,
  pause one beyond its lease, and flip a bit of a record before its checksum. A third of the seeds use remote hosts. Count resumed leases, refused records and stale appends as fault paths.
- **Benchmark.** `node/mod.rs` starts a storage node or a `RemoteHost`, and `HostLoop` is the same for both. The checker already orders ticks by term, which is the epoch. Report the cores of each
  tier, and the time from a host's kill to the next committed tick.
- **Promise check.** Add host kills and pauses to its faults. Its promises do not change.

If time runs short, drop in this order: adoption of packed pages, standbys that follow the log, `Resume` (a storage failover then regrants, and rewinds deferred flow), placement by load.
