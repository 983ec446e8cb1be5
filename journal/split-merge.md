# Split and merge

**None of this is in the product.** It is a design from reading the code, without a prototype, so its times are estimates. Paths omit `crates/zinc-flux-` and `src/`.

## Problem

When a crowd's physics exceeds one frame, a game can only cap the population. A split by hand had 1,476 of 2,500 carries refused.
A region of 256 x 256 cells and 10,000 accounts must split with a pause of at most 100 ms.

## Choice: an addition, an evacuation and a removal

A large region that is being removed already stops, and sends its accounts to its heir as deliveries (ledger `leader/evacuation.rs`). A *repartition* extends that to cells and to
several receivers. It adds empty *targets* with fresh IDs, evacuates its *sources* into them, and removes each empty source into the first target, its **only heir**.
A split has one source and 2 to 8 targets, and a merge has 2 to 8 sources and one target. The *plan* maps each source cell to one target cell, and lists the accounts and region state
keys of each target. The first target gets the unlisted ones.

**Invariant: units leave a source only as deliveries, and a target executes no tick and no command before it has applied the last delivery, `Activate`, of every source.**
A stopped source never resumes. No caller therefore sees a partial region, the audit needs no new term, and the pause contains no commit of the directory.

### Phases

Before it accepts the change, the directory reads each source's `Occupancy` and links, as in `removal_check.rs`, because it stores no cell pairs. `derive_borders` maps the outer
borders, adds the caller's inner pairs, and drops the borders between sources. The change gets 503 if another one that names a source is pending at any time from that read until `Accept` is applied.
It enqueues the repartition, and one ordinary `RemoveRegion` per source that begins at `Seal`. The caller's key and result belong to the last of these.

| Phase | Steps | Meanwhile |
|---|---|---|
| `Stage` | Unchanged. The targets are empty, and have different leaders | Everything runs |
| `Drain` | Sources log the plan. Targets become `Assembling`, with their new links, and are offered to hosts. Old links are *suspended*, until they are drained | Sources tick. Border flow stays in its cells |
| `Rewire` | Sources retire their links. Each neighbor retires its old link and adds the new ones, suspended, in one step, with its old bounds | The same |
| `Evacuate` | It waits up to 2 s for the targets' hosts to be ready. Neighbors and targets open the new links. Sources stop with a checkpoint, and send cells, accounts and `Activate` | **The pause** |
| `Seal`, `Inherit` | Unchanged, one source after the other. `Seal` also waits for `Activate` to be acknowledged | Targets serve |

A suspended link is a closed one, except that a carry over it travels as a delivery instead of getting `border_closed`. A border that an operator closed stays closed, and a merge that
would join it with an open one gets 409. An `Assembling` region serves what a `Stopped` one does, parks commands, and takes no link input, so its cells are zero and every cell delivery fits.

| Fault | `Stage` | `Drain`, `Rewire` | `Evacuate` | `Seal`, `Inherit` |
|---|---|---|---|---|
| Crash of the directory's leader | A new attempt | The phase repeats, and `StepPosition` deduplicates it | The same. A stopped source continues by itself | As today |
| Crash of a region's leader | A new attempt | The step repeats. An unreachable neighbor blocks the change while the sources still serve | The new leader continues from the logged plan and cursor. Receipts deduplicate. The pause grows by the failover | As today |
| Audit | Lacks the targets | Targets are empty. An unpaired link is closed and holds no escrow | Units in transit are delivery escrow | The sealed report counts unless the heir's includes it |
| Backup, export, archive cut | Lacks the targets. A waiting cut delays the phase's start | Its cut waits | Its cut waits | Its cut waits for the last `Inherit` |
| Salvage | Drops the targets | Completes the change | Completes it | Completes it |

A backup thus has all of a repartition or none, through `find_partial_addition` and `is_cut_waiting`, and `restore` does not change. While the change is blocked, a backup exits with 3 and the
archive's recovery point ages. The archiver reads history in a separate task, so a `Seal` that waits for it cannot deadlock with its cut.

A salvage extends `complete_additions`. It takes the plan from the directory or any source, credits the old links' escrow, executes the remaining steps, and passes the batches to their receivers in memory.
A damaged source may hold a cell chunk that its target has received; that copy is dropped, as a `deliveries` adjustment. Without any plan, the targets are activated with what they hold.

### What follows the contents

| Item | How |
|---|---|
| Escrow and parcels | Drained before the pause. Their totals are retired, and reach the heir with the initial, source and sink totals |
| Cells | `Payload::Cells`, one quantity and at most 32,768 cells each. The source logs only the chunk's index, and replicas derive the values. A sum over `u64::MAX` is listed as several units |
| Accounts and offers | `send_account`; offers are part of the account. One that reaches the stopped source later is sent on by the same plan |
| Held messages | Forwarded to their addressee's target, whose router searches as usual |
| Deliveries from a source | They stay in its outbox, and `Seal` waits for them outside the pause |
| Deliveries to a source | It applies them until it is sealed. Later ones go to the heir, which has its receipts |
| Forwarding records, the registry | Each evacuation leaves a record, and `Inherit` reports them. With one heir, the locator and the scan do not change |
| Region state, tick number, rate | In `Activate`, with the [wake rates](waking.md). A merge takes the highest tick and rate, and renames equal keys as `inherit_state` does |
| History | `carry_sent` and `carry_arrived`, in Lamport order. Targets record from their staging, and the heir keeps the source's unarchived entries |
| Keys and feeds | The source answers until `Inherit`, and then the heir, from frozen tables. The plan is frozen with the keys. Targets start new feeds |
| Leases | `Evacuate` recalls the source's. A target has the local writer until it is active, so no host handles `Cells` or `Activate`, and the validator refuses both |

### Requests to an old ID

A known key gets its original result. For any other, the source or its heir answers `Replaced` with a target and the command in that target's cell indexes. The node that received the request sends
it there with the same key, keeps the order within each target, and merges the results. Every client, including `curl`, thus works unchanged for as long as the keys are retained, at one more round trip.

**The target is a function of the command and the plan alone:** the part of its cells, or else of its first account. A retry therefore reaches the same key table. A command with cells in two parts gets
404 `region_removed`, and is not executed. A forwarded result names its `region`. Each `region_removed` gains `successors`, and `GET /v1/regions/R/successors` returns the cell map, or 410 after the keys.
After a merge, one key that is sent to two sources for different commands is refused as reused.
A feed reader gets the remaining commands and then that problem. A subscription's node maps its ranges onto the targets' mirrors, with a new `writer_id` and the lowest of their ticks.

### Hosts

`HostEvent` is `Copy`, so `RegionReplaced` on a source and `RegionDerived` on a target announce the map, and `get_cell_map` returns it. Events are lost in a failover, and terrain is needed after
every restart. Each target therefore stores its *origins*: runs of cells of the regions that were created or added, composed through every repartition. Snapshots and export files have them.
The planet builds positions and faces from them. The command line derives inner pairs from the origins and the planet's grid, and otherwise needs `--width` or `--pairs FILE`.

## The pause

It runs from the source's last tick to each target's first. Group creation, which makes an addition take 90 to 265 ms, the drain and the key table are all outside it.

| Step | Estimate, ms |
|---|---|
| Stop, checkpoint and commit | 10 |
| Three dense quantities, 1.5 MB | 10 |
| 10,000 accounts at 3 to 4 µs, with both ends in parallel | 30-40 |
| Commit of `Activate`; on a remote host, also the grant to a host that has followed the log | 5; 20 |
| The next frame | 0-17 |
| Sum | 55-97 |

**The accounts are the least certain part, so measure them first.** A transfer cost its receiver 7.5 to 10.2 µs with separate effects, and 2.1 to 3.0 in a run ([transfers](transfer-throughput.md)).
Both ends therefore log one effect per run of 128 accounts, as in `state/dispatch/payments.rs`. The window rises from 1,024 to 4,096, the records are urgent, and idle states are loaded during `Drain`.
If that misses, send `Activate` after the cells, and let commands wait for their accounts. Ticks then resume in about 40 ms, but see accounts arrive for as long again.

The pause grows with the accounts' state, and 100 ms holds only up to about 4 MiB. Sources with over 262,144 accounts or 256 MiB of state get 409. Border flow stops for an estimated 150 to 300 ms.

**Two things would still pause other regions.** Every step recalls a lease for at least 20 ms, three times per neighbor. The holder must therefore execute link steps: storage forwards the step as a `Write`,
`ForwardedValues` admits exactly its event, and both inboxes follow `link_version`. And `Inherit` brings the heir megabytes of keys in one record, with one recall. Measure that as part of the heir's pause.

## Splitting by load

| Decision | Who | Rule |
|---|---|---|
| Split | The region's writer emits `SplitRequested { part_count }` | The tick cost exceeds 90% of the period for 2 s. The count brings each part to 50%. At most one request per 5 s |
| The cut | `Kernel::plan_split`, whose default returns `None` | The scheduler calls it in the next tick, and submits the plan with `is_automatic`. The scope `host` permits that |
| Admission | The directory | At most 4 automatic changes at a time, 3 levels deep, 32,768 accounts and 32 MiB of state. It needs a node or host with spare capacity |
| Merge | The directory, with the stored inverse map | The parts of one automatic split together cost under 40% of the period for 30 s. A manual change of a part, or a restore, ends that pairing |

A region at 20 Hz has ticks of 50 ms, so one change makes six parts, after about 3 s. They need over three free cores. `choose_nodes` and the host assigner give each part its share of the source's cost until it is measured.
In the planet, an account with a `cell` entry is a walker whose collisions cost real time, and the cut divides the rows by walker count. The dashboard draws regions from their origins.

## Rejected

| Option | Counterexample |
|---|---|
| The source keeps its ID and gives cells away | A delayed command for cell 7 executes on another cell |
| Colocate, seal, derive the targets locally, and activate them in the directory | The pause then holds a directory commit, the view's propagation and an election. A demoted replica cannot derive its copy, and the parts must move afterwards |
| `Inherit` with several heirs | A cut has X's step and lacks Y's. Counting the source doubles X, and omitting it loses Y. Receipts, searches and scans also assume one heir |
| Seal before the contents leave | `Seal` waits for the outbox, so one unreachable receiver stops the crowded region indefinitely |
| Seal both sources of a merge at once | Sealed A refuses B's delivery, so B never seals, and the target waits for both |
| Copy the keys to every target | Up to 128 MiB in the pause, and two sources may hold one key |
| Send a command to its account's current region | Key K executes in X, and the reply is lost. The account walks to Y, where the retry executes again |
| Clients cache the successors | K executed in the source. Its retry goes straight to X, which lacks it |
| Split a link's counters instead of draining it | Both ends need one switch point in a shared sequence and checksum, and so do the audit, the validator and salvage |
| A backup in mid-change | A restore drops one-ended borders and activates every region, so cells lose their neighbors, and a partial target ticks |

## One type per phase

That is done far enough to begin. `directory/topology/round/` has `StagingRound`, `StepRound` and `InheritanceRound`, and no round searches or returns parcels. But `StepRound` serves eight of the ten phases and tests for `Drain`,
and the coordinator tests for `Stage` and `AddLinks`. Extract `DrainRound`, move both tests into `Phase::find_obstacle`, and move the replacement of removals out of `state.rs`, which has over 500 lines. `Rewire` and `Evacuate` are plain `StepRound`s.

## Work for five engineers

These seams land in the first 10 minutes, A's first. New variants go at the end of their enums, and new snapshot fields are stored separately, because format 3 must still decode.

```rust
// A: ledger world/repartition.rs, state/{topology,deliveries}.rs, leader/topology.rs
pub struct CellRun { pub region: RegionId, pub first_cell: u32, pub cell_count: u32 }
pub struct Part { pub region: RegionId, pub cells: Vec<CellRun>, pub accounts: Vec<AccountId>, pub state_keys: Vec<String> } // Runs of sources, in the part's order.
pub struct RepartitionPlan { pub sources: Vec<RegionId>, pub parts: Vec<Part>, pub inner_pairs: Vec<[u32; 2]> }
pub fn derive_borders(plan: &RepartitionPlan, links: &[(RegionId, LinkDefinition, BorderState)]) -> Result<Vec<DerivedBorder>, TopologyError>;
pub fn route_command(plan: &RepartitionPlan, source: RegionId, command: &Command) -> Option<(RegionId, Command)>;
enum StepAction { Assemble { attempt, sources, origins, links }, SuspendLinks { peers, plan: Option<_> }, ReplaceLinks { retired_peers, links }, Evacuate }
enum Payload { Cells(CellChunk), Activate(Activation) }   enum RegionPhase { Assembling }
// B: cluster message/{topology,region}.rs. The directory assigns the parts' IDs, and ChangeProgress gains `regions`.
enum TopologyChange { Repartition { plan, reason, is_automatic } }   enum RegionPeerRequest { ReadLinks }
// C: ledger command.rs, cluster event.rs, zinc-flux
enum CommandError { Replaced { to_region, command } }   enum HostEventKind { RegionReplaced, RegionDerived, SplitRequested { part_count: u8 } }
fn NodeHandle::get_cell_map(&self, region: RegionId) -> Result<RepartitionPlan, RequestError>;   fn OpenTick::get_cell_origins(&self) -> &[CellRun];
fn Kernel::plan_split(&self, state: &Self::State, tick: &Tick, part_count: u8) -> Option<RepartitionPlan>;
```

| Engineer | Files | Done when |
|---|---|---|
| A, ledger | The seams; `leader/evacuation.rs`, new `state/{assembly,cell_chunks}.rs` and `state/dispatch/accounts.rs`, `state/{parcel,snapshot}.rs`; cluster `region/state_gate.rs`; then `salvage/` | A property test keeps every cell and pair, with an audit and a new leader after each record |
| B, directory | `control/directory/{topology/,audit.rs,host_assigner.rs}`, `control/salvage/plan.rs`; then new `directory/load_policy.rs` | Cluster tests crash each leader in each phase, and the pause is measured, by minute 35 |
| C, requests | New cluster `request/replacement.rs`, `region/writes.rs`, ledger `state/frozen_keys.rs`; HTTP, OpenAPI, the command line, the clients' types, C and C# | A retry before, during and after the change takes effect once |
| D, hosts | Origins in the planet and in export files; `plan_split`, walkers, the dashboard | The crowd is back at 60 Hz within 10 s |
| E, proof | Link steps under a lease (`region/lease/`, ledger `validation/`); sim `tasks/topology.rs`, `tools/promise_check/*/topology.py`, a fuzz target for plans, the manual | Random splits and merges pass under every fault, with a backup requested in each phase |

With four engineers, B takes the simulator and C the promise check. If time runs short, drop in this order: subscriptions that follow (they end with `successors`), link steps under a lease (remote neighbors then miss
a few ticks), the dashboard's drawing, automatic merges, automatic splits, runs of accounts (the pause then exceeds 100 ms), and forwarding (callers get 404 with `successors`). Never drop the waiting cuts or the simulator.
If the salvage is unfinished, keep the repartition off every interface, because a salvage in mid-change would separate neighbors.
