# Deterministic simulation

## Design

One simulator has to run 100,000 small worlds and one world of 1,000 nodes. A global event queue is
simplest, but uses one core. Time therefore advances in windows of the minimum network latency, 250 µs,
in which nodes are independent; their outputs are merged in node order. Clients and operators are
`async` tasks in virtual time, which keeps sequences such as init or export linear. Load, faults and the
checker are the benchmark's own.

A seed costs about 85 ms of CPU with overflow checks, against a goal of 30 ms. The profile is flat, with
`memmove` highest at 7%, so the schedules were not shortened. The barrier after each window makes the
parallel mode ineffective on an overloaded host: eight threads got about one core there.

## What it found

The first 4,000 seeds had 80 failures. All but the first bug below affected liveness or diagnostics.

| Bug | Trigger |
|---|---|
| Two directory leaders | The directory's first node restarted on a disk from when it was the only voter |
| An up-to-date follower never counted as healthy | `raft` sends no probe to a follower that has every entry |
| `region recover` refused or did nothing, in four variants | It counted nodes: a lost voter's learner, its predecessor on an old disk, a lost voter of an uncommitted change, and three of five in a joint configuration |
| A leader never ticked, or denied that a region exists | A corrupt log kept part of the cached directory view |

Two failures were errors in the scenarios. A drain whose cancellation had timed out left too few
machines, and wall clock steps added up to more than `max_clock_skew`. The liveness phase now cancels
drains and corrects clocks, and backward steps were raised from 20 s to 10,000 s.

The first 4,000 seeds also needed 3,865 operator recoveries of single groups: the schedules often restart
a node within milliseconds of destroying another one's disk, which blocks a group by design. The checker
found no loss after any of them.

## Sensitivity

Failing seeds per deliberate bug; a run stops after about 60 failures. The first nine rows were measured
while 0.1% of the seeds still failed without a bug.

| Bug | Failing seeds |
|---|---|
| Frame applied twice | 63 of 69 |
| Command acknowledged before commit | 62 of 73 |
| Outflow discarded at the bound | 62 of 87 |
| Send before commit | 63 of 89 |
| Cells and counters saved separately | 63 of 130 |
| Keys only in memory | 60 of 141 |
| Skipped sync | 61 of 754 |
| Skipped rejoin | 60 of 1,988 |
| Frame acknowledged before commit | 38 of 2,000 |
| No log floor | 63 of 1,841 |
| Read without a quorum | 31 of 2,000 |
| Follower answers before its sync | 21 of 2,000 |

Two patches also disable a checksum or balance check of the runtime, so that the independent checker has
to find the bug. One minute of libFuzzer per target, 0.3 to 5.9 million inputs each, found nothing.

## Rare fault paths

The fixed sample requires each path in 6 of 1,200 seeds, and every change of timing redraws it. Two paths
were below 1.5%, because each needs a long fault on the right nodes. Two combinations are now drawn after
all other draws, so 91% of the scenarios are unchanged and the rest only gain faults.

| Path | Added combination | Share of seeds | Before | After |
|---|---|---|---|---|
| `TickOutcomeUnknown` | Region 0's leader loses all packets for 6 to 9 s, and is paused in half of the cases | 5% | 182 (0.9%) | 530 (2.7%) |
| `TickBackpressure` | Every sync on every node takes 0.7 or 0.9 s longer, for 3 to 5 s | 4% | 275 (1.4%) | 471 (2.4%) |

The figures are from `seeds 450000 20000`; tuning used seeds 10,000 to 12,999. No seed failed, and the CPU time
stayed at 81 ms per seed. The next rarest path is `IdentityDuplicated`, at 3.5%. No other path lost more than
0.8% of its seeds (`QuantityAdded` 1,886 to 1,872, `TickDiscarded` 2,131 to 2,116).

The first attempt partitioned node 0, the first leader, for 5.5 to 8 s at any time. About 20% of the scenarios with
it reached the path, probably because other faults move or restart that leader. The current leader as the target
gave 31%, and a start in the last quarter of the load 39%. The pause made no difference (157 and 158 of 400); it is
retained because the leader then resumes with expired timers.

With one of the combinations forced into every scenario, 16,000 further seeds passed. `mutations/check` still catches
all 14 bugs; the rarest, a follower that answers before its sync, fails 18 of 2,000 seeds.

## Power loss during segment reuse

The storage crate's first crash test stops only at a failed sync, loses all unsynced directory operations or
none, and runs background tasks at once. `segment_reuse.rs` records the disk after every operation, loses any
subset and delays tasks. It runs 12 seeds, and found no bug in 600. Temporary bugs in `writer.rs`:

| Bug | Earlier storage tests | `segment_reuse.rs` |
|---|---|---|
| A segment is recycled by the batch that declares it dead | Missed | Caught |
| A segment is removed before that batch is synced | Caught | Caught |
| No directory sync after a segment's creation | Caught | Caught |
| No directory sync at a restart | Missed | Caught |
| No sync of the last segment at a restart | Caught | Caught |

Its first version always delayed tasks and missed the second bug, since the removal then ran after the sync.

## 1,000 nodes

```sh
zinc-flux-bench simulate workloads/thousand_nodes.toml --set deployment.machines_per_rack=5 \
  --set 'expected.fault_free_window_s=[0, 2]' \
  --set 'faults=[{at_s=2, kind="power_loss", rack_index=6, restart_after_s=5},
    {at_s=8, kind="partition", isolated_node_range=[200, 399], duration_s=30},
    {at_s=40, kind="machine_loss", machine_of_region=[20, 15]}]'
```

One run passed, with 31.8 million transfers/s, 37 million link states and 400,000 accounts checked. In
virtual time, the reported pause was 374 ms for each fault and links caught up 387 ms after the heal. It
took 20 minutes, 57 CPU-minutes and 48 GiB, on eight threads of a 32-vCPU host at a load average of 16 to 190.

mimalloc and concurrent optimizations of the node together cut a 5 s run of `zirconia.toml` from 51 to 25 CPU-seconds.
Moving input sorting into the parallel part of a window showed no gain on the loaded host (19.7 s against
18.9 s, one run each), and was not timed on an idle one.

Only a node that restarts reads its disk, so the other disks now store no contents. The same command then passed in 19
minutes, 59 CPU-minutes and 38 GiB, on 16 threads of a loaded host. The world takes 11 GiB at the start; the history and
the idempotency keys grow from there. The time did not improve: about 40% of it is threads that wait at the end of each
250 µs window. A 6 s run took 106 s on 16 threads and 112 s on 4, with half the CPU, so set `RAYON_NUM_THREADS=4` on a busy host.

## Seeds after demotion, relays, trades and topology changes

| Seeds | Failed | Causes |
|---|---|---|
| 30,000 | 10 | The simulated operator did not recover a lost one of two voters |
| 30,000 | 31 | A deleted replica was recreated (29); a repeated handover; a refused lossless recovery. All 31 pass with the fixes |
| 104,000, at `55b910d` | 5 | Open, see below |
| 96,000, at `eccdb35` | 12 | Open: the same rejection in seed 310155, and 11 waiting clients, as in seeds 307644, 309021 and 338366 |

No seed lost or duplicated a unit, transfer or command.

- Seeds 134520, 158440 and 170249: the leader of a group with four or five entries rejects an acknowledgement beyond its log,
  and the run then heals. In the two that we read, its disk had just been rolled back or corrupted. We suspect a new group's
  only voter that lost an entry which its learner holds.
- Seeds 184139 and 191624: a client still waits 15 s after the faults. In the first, a transfer returns only after 22 s, probably
  with the periodic report of a closed account. We have not diagnosed the second.

## Remote hosts

A session is a stream: loss and partitions delay it, and only a reset or the end of a process cuts it. The random faults are
drawn as for embedded nodes, and then aimed at storage nodes, hosts or both. No seed lost or duplicated a unit, transfer or command.

| Bug | Frequency | Fix |
|---|---|---|
| Each grant dropped a topology step that waited for the registry | 36 of 400 seeds | No grant while a step is unanswered |
| Each repetition of the step that drains a border recalled the lease, and discarded the input that drains it | 1 of 400 | The holder executes a repetition |
| A receipt that arrived between two writers was lost, so a region was never sealed | 1 of 3,000 | A new writer restarts the deliveries |
| One validation job per record fell behind the ticks for good | 7 of 400 | A job takes every waiting record |
| Packets of a closed session were decoded as a greeting | 1 of 400 | They are ignored |
| The validator refused deferred sources and sinks that cancel out | 8 of 1,200, with wide fields | It checks their net |
| A rejoin waited for a voter whose removal only a learner had applied; embedded nodes have the same code | 1 of 400 | A release makes it read the learner |

A bit error before a record's checksum may be accepted as faulty physics, after which the host's observations are wrong. Random seeds
therefore damage only what storage must refuse, and `tests/remote_hosts.rs` checks such errors against the audits alone.

A planted bug that merges link input without its base survived 300 seeds, so `RefreshInput` is probably not reached by them.
A job's simulated duration ignores its size, and a takeover waits for jobs, so workloads with remote hosts use the runtime's thresholds.
