# The peak evening at full size

## First series

### Questions

`peak_evening.toml` passes on one machine at a twentieth of its size, with a worst-minute command p99 of 94 ms on 4.6 cores. The full size would need
about 90 cores and 30 GB of account state, so only separate machines can answer these:

1. Does a world of 20,000 regions and 10 million accounts start, and pass the checker through the burst, the slow machine, the restarts and the zone loss?
2. What is the command p99 of the worst minute, and where does the time go?
3. Which rule moves leaders when there is no fault? An [earlier launch](full-size-launch.md) had up to 14,600 changes without a known cause.

The smallest cluster for that has 24 machines for the nodes, in three zones, and five for the players and the checker.

### Answers

**The world starts, and then collapses without a fault (N980).** No run reached its final cut, so no account was checked. The machines had 8 virtual cores and up to 51% CPU steal,
and their network ran through tunnels on those cores. Each row is one run. The players' four hosts had 4 cores each, and were saturated too.

| Run | Change | Result |
|---|---|---|
| 1 | None | No start in 4 minutes. All regions existed, but the directory's leader was saturated and kept losing its term |
| 2 | The benchmark asks for the creation's progress less often | No start in 65 s, when it was stopped |
| 3 | Also, reports prompt the check of a new world at most five times per second | Start in 72 s. After 2.5 minutes the directory had planned 38,000 repairs and 1,200 moves off slow nodes. Stopped |
| 4 | No transfers, trades or teleports; 40+110 s with the faults moved forward | Start in 60 s. **No command completed.** The tables below are from this run |
| 5 | As run 3, with a backtrace for every 8 MiB sent | Two thirds of the bytes on one machine were relayed requests of 8 to 64 KiB. Origins sent 3.7 retransmitted bytes per first byte. A ninth were snapshots |
| 6 | 600 commands/s for the first 55 s | Within about 50 s, 11,600 moves off slow nodes and 8,200 repairs. The machines were 80% busy |

1. Runs 1 and 2 visited all 20,000 regions for each of 1,000 reports and 1,000 queries per second. That is fixed; the two changes were not profiled separately.
2. The worst minute's p99 is infinite. Run 4 carried 1.4 million transfers/s on 89 cores, ran 6% of its ticks, sent 4.1 GB/s between nodes and changed a leader 70,000 times.
   Its 23 million checked link states had no violation.
3. Leaders move for repairs of nodes that are only overloaded, and off machines that are judged slow. Neither has a budget. The earlier launch was not repeated, so that is only its likely cause.

### Run 4, before its faults

| Phase, ms | Limit, typical / p99 | Typical | Slowest 1% from | Half of the machines | 90% | Last | Long tail |
|---|---|---|---|---|---|---|---|
| Wait for the tick to begin | | 0.9 | 299 | 1.0 | 5.6 | 42 | 36 |
| Compute, replicate and sync | 0.55 / 2.10 | 4,751 | 94,372 | 5,865 | 10,879 | 15,008 | 4,129 |
| Send to the neighbor | 0.06 / 0.43 | 0 | 44,040 | 0 | 590 | 758 | 168 |
| Whole tick, with skipped ones | 0.61 / 2.53 | 129,499 | 167,772 | 116,392 | 140,509 | 160,432 | 19,923 |

| Thread time per second of a leader | First 90% by CPU | Last 10% |
|---|---|---|
| Computing, with TLS | 5.5% | 11.2% |
| In the kernel | 3.7% | 6.3% |
| On disk | 7.0% | 7.9% |
| Waiting for a CPU | 81.6% | 91.6% |
| Asleep | 2.1% | 0% |

Every machine was short of CPU, so there is no meaningful tail.

### What sustains the collapse

| Feedback | Evidence | A design that would remove it |
|---|---|---|
| Moves cost the CPU whose shortage caused them | Runs 3 and 6 | One budget for repairs and evacuations, which shrinks while many machines are slow or moves finish late |
| Commands that reach a node without the region are forwarded over up to three relays, and retransmitted whole | Run 5 | Retransmit a probe, as large deliveries do; charge copies to the credit; let clients follow a redirect instead |
| No account can be created until each shard has read every region | Not measured; it would explain the zero | Seed the registry during the creation |

I first blamed the world-wide transfers, which run 4 ruled out, and then the players' launch, which run 6 ruled out as the only cause. Whether
earlier builds collapse on these machines is unknown: `thousand_nodes.toml`, which passed, has 6,000 regions and no offline accounts.

## Second series

### Questions

The collapse needs the full size, because the directory's and the registry's traffic grow with nodes times regions. A build that counts every message by kind runs on the same 29 machines.

4. Which messages make up the 634,000 per second at 600 commands/s, and which of them begin the collapse?
5. Which of the conditions of a repair holds for the thousands of repairs?
6. Does the world run once the moves off slow machines are switched off?
7. With the changes that answers 4 to 6 suggest, does the launch end, and does the world pass the checker with its faults? What is the largest gap then?
8. With a complete registry at the start and budgets for hedges and evacuations, what limits the commands? Do direct connections cost less than the overlay?
9. The 24 machines are saturated by the load itself. Does the whole workload pass on 48, with timeouts that follow the response time?
10. Are its packed leaders the limit there? Do the accounts pass the checker, once a cut can be read from a former leader?
11. Does a saturated cluster of 24 machines keep its ticks if it refuses payments while responses are late?

### Runs

Each row is one run, on machines of 8 virtual cores with 7 to 20% CPU steal and tunneled networks. Cores are user plus kernel time of the whole machines.
Only runs F and G had the workload's faults and its burst.

| Run | Machines | Build and settings | Result |
|---|---|---|---|
| A | 24 | Before the changes; 600 commands/s, no moves off slow nodes | Stable on 96 cores. The registry was still reading regions after 80 s |
| B | 24 | The same at full load | Collapse within 30 s. Forwarded creations: 0.35 GB/s, their retransmissions 1.8 GB/s, and 4.5 GB/s after relaying. Repairs began a few seconds after the start |
| C | 24 | Changes 1 to 4 | 97,000 commands/s, 72% of the ticks, 48 repairs. Shards that moved kept restarting their scans |
| D | 24 | Also 5 to 7 | The world and its registry start in 41 s. 111,000 commands/s and 50% of the ticks, with all CPUs busy |
| E | 24 | As D, with direct connections instead of the overlay | Worse: 47,000 connection timeouts. Name lookups took 17% of the profiled machine |
| **F** | **48** | Also 8 | **279,000 commands/s and 96% of the ticks on 200 cores. It survived the burst, the slow machine, the restarts and the zone loss** |
| G | 48 | Also 9, with `max_fast_region_count = 5` | Worse than F from the start, at 259,000/s. It did not recover from the burst: borders paused for up to 233 s |
| H | 24 | Changes 1 to 9, and refusing payments while the median response takes over 150 ms | 57,000 commands/s and 55% of the ticks. No gain, so it was not kept |

No run exported its whole final cut, so **no account was checked**. H read 19,667 regions, and then a new leader of the directory moved replicas.
The link states (63 to 182 million per finished run) and the probes (19,333 in F) had no violation.

### Changes

They were measured in the groups above, not one by one.

| | Change | Evidence for it |
|---|---|---|
| 1 | A large request is retransmitted as a short query. A receiver that holds it says so, which suppresses route queries and probes | Retransmitted commands fell from 1,800 to under 50 MB/s |
| 2 | Clients probe a silent region with 2 KiB of commands, at its replicas | Each waiting creation went to another node about twice per second |
| 3 | False alarms lengthen the replacement timeout | Every mass repair was for a node that was "dead" and still running |
| 4 | A scan reads regions in order of their leaders | None by itself |
| 5 | The world starts once the registry is complete, and scanning shards stay in place | 48,000 refused claims per second in C, and none of that wave in D |
| 6 | Moves off slow nodes have a budget | From 55 to 10 per second, once it followed the fast regions. A new leader of the directory starts with a full one |
| 7 | Clients have a budget for leaving a node that answers pings | Forwarded batches fell from 60,000 to 17,000 per second, and to 3,000 in F |
| 8 | Timeouts follow the median response time | None by itself. Counting lost copies or slow disks in that median starved a test with intermittent paths |
| 9 | A cut can be read from any replica that retains it | Exports failed after 3,000 to 14,000 regions, because leaders kept changing |

I first kept slow regions without commands on slow machines, since they were nine tenths of the moves. Three simulated workloads then missed their border p99, so they move again, last.

### Run F, before its faults

| Phase, ms | Limit, typical / p99 | Typical | Slowest 1% from | Half of the machines | 90% | Last | Long tail |
|---|---|---|---|---|---|---|---|
| Wait for the tick to begin | | 1.5 | 14.0 | 1.3 | 2.8 | 5.1 | 2.3 |
| Compute, replicate and sync | 0.68 / 2.57 | 10.2 | 67.6 | 9.9 | 19.3 | 43.3 | 23.9 |
| Send to the neighbor | 0.07 / 0.41 | 0.3 | 38.9 | 0.0 | 4.1 | 4.9 | 0.9 |
| Whole tick | 0.75 / 2.99 | 15.2 | 147 | 14.6 | 30.1 | 69.6 | 39.6 |
| Command | 0.82 / 3.40 | 50.9 | 6,226 | 36.1 | 95.2 | 4,522 | 4,427 |

| Thread time per second of a leader | First 90% by CPU | Last 10% |
|---|---|---|
| Computing, with TLS | 6.6% | 34.7% |
| In the kernel | 3.6% | 11.9% |
| On disk | 25.3% | 38.3% |
| Waiting for a CPU | 23.7% | 53.7% |
| Asleep | 40.8% | 0% |

The limit is the benchmark's estimate from host 0. The last machines had more work: two of the three worst executed 11,500 and 14,800 commands/s against a mean of 5,700,
and the busiest node used a whole core. About 25,000 commands/s were shed throughout; the report does not say where. The third machine had syncs of 11 ms.

| Fault | Result |
|---|---|
| Burst | The median command took 1.1 s, and 75 ms again 20 s later |
| Zone loss | Regions resumed after a median of 208 ms, and at most 8.7 s. Three replicas after 97 s. 160,000 to 220,000 commands/s for the remaining 90 s |

### What stood in the way

1. **A payment to an offline account is three request and response pairs over up to three hops:** the shard, the region's trace, and the delivery. At 52,000 per second they are
   about three quarters of a million relayed messages, and the kernel takes 58% of all CPU. Omitting the trace, or sending the delivery through the shard, would remove a third or more.
2. **Placement counts 5 µs for such a command.** It therefore leaves hot leaders packed, and then takes them for slow nodes. Packing half as densely (G) was worse, so only those should spread.
3. **A cluster without spare CPU does not shed enough (N980).** Lookups outlast the 500 ms that a batch waits and are repeated: G traced 125,000 accounts per second for 14,000 deliveries.
   Replication traffic also rose from 0.7 to 2.5 to 4 GB/s while few repairs were planned. I did not separate snapshots from repeated appends; that is the next thing to count.

## Third series

### Questions

12. In run F, which regions and which kinds of command were late or shed, and what did their leaders and the kernel spend their CPU on? A twentieth of the size shows none of it.
    That needs F's 48 machines for 80 s, without faults.
13. What do payments without a trace, direct connections for busy payers, measured costs and shared view pages gain there? Does the crowded region keep up, also in the burst and after the zone's loss?
14. Run J was limited by the packet rate of its machines, the players' included. Does the world recover from the burst and the zone's loss if it stays below that rate?
    Two thirds of the machines must carry the load, so that takes 84 of six cores, and 16 for the players.
15. On those machines, does it survive real power losses, which drop unsynced writes, and a real loss of a zone, in which the machines stop answering at the network level?
16. What breaks first when the commands, the transfers or the accounts are raised?
17. What does the final code do in the whole workload, beside `latency_floor`? Run R left two units in escrow, and its checker skipped the accounts: where are such units, and do the accounts pass?

### Runs

Each row is one run on virtual machines with tunneled networks. Their speed varied between clusters, and within one: the median machine of run L had 7% CPU steal, and the worst 68%.
The changes between rows were not measured one by one at this size. [Payments](world-wide-commands.md), [costs](measured-costs.md) and the [work limit](cpu-shortage.md) have smaller runs.

| Run | Machines | Build and load | Result |
|---|---|---|---|
| I | 48 | F's build, 35+30 s without faults | **The first export that finished**: 2.1 million accounts passed. Only the crowded region shed, 14,000 commands/s. Elsewhere the p99 was 594 ms |
| J | 48 | Payments without a trace, direct connections, measured costs, shared view pages, the work limit; 45+135 s with all faults | Before the faults, 99.6% of the ticks and 566,000 packets/s instead of 914,000. **It collapsed** from the burst on: over 1% of the lost leaders' regions paused for 80 s |
| K | 84 | Also budgets for redials and detours, commit jobs and the client's write pacing; the same schedule | Passed. The worst minute's p99 was 1.7 s, from the burst, and the longest pause 0.8 s |
| S | 84 | 2, 3 and 5 times the commands, for 25 to 30 s each | Passed; see below. A leader under 30% steal shed 97% of the crowded region's commands (N1320) |
| T | 84 | Six times the transfers, and states of 16 bytes | 195 million/s on 135 cores, at a p99 of 53 ms. Nothing broke |
| A | 84 | 50 million accounts with states of 16 bytes | A p99 of 53 ms on 87 cores. Nothing broke |
| R | 84 | Three real power losses and a real zone loss, without the burst | A p99 of 100 ms and pauses up to 606 ms. **Two units stayed in escrow** for 30 s (N1360), and the checker skipped the accounts |
| **L** | 84 | `92d4dde6`, the whole workload | Passed, with 7.4 million accounts. Two of its three exports failed with [N1301](bug-N1301-snapshot-mixes-replicas.md) |
| **M** | 84 | `2f3dbb8d`, with R's real faults and a drain of 45 s instead of 30 | Passed, with 4.3 million accounts. A p99 of 96 ms, and pauses up to 814 ms. Neither R nor M had three replicas everywhere when the drain ended, 60 s after the loss |

**J's limit was the packet rate, and not the CPU.** One thread carried each machine's packets, at most 11,000 to 18,000 inbound per second. It was 65% busy before the burst, and 75 to 99% after the zone's loss.
A machine at that limit had round trips above the 400 ms in which a connection had to open, and its peers redialed and searched for detours. Both are bounded now, and connections get 3 s.
**The 48 machines were not tried again,** so K's gain is partly that of more machines.

I first blamed a credit or a window for the crowded region's shedding in run I. The players' four hosts were probably at their own packet limit, as they were in J.
In run I, every node also cloned its whole view for each of ten moves per second, under its lock. With shared pages, the worst node's holds over 2 ms fell from 14% to 6%, beside the other changes.

### Run L, before its faults

| Phase, ms | Limit, typical / p99 | Typical | Slowest 1% from | Half of the machines | 90% | Last | Long tail |
|---|---|---|---|---|---|---|---|
| Wait for the tick to begin | | 1.0 | 9.0 | 0.9 | 1.4 | 2.5 | 1.0 |
| Compute, replicate and sync | | 6.1 | 40.7 | 6.0 | 8.0 | 28.2 | 20.1 |
| Send to the neighbor | | 0.9 | 17.2 | 0.8 | 1.6 | 2.0 | 0.4 |
| Whole tick | 4.0 / 18.2 | 8.5 | 76.3 | 8.4 | 11.4 | 49.9 | 38.5 |
| Command | 4.0 / 18.2 | 19.5 | 195 | 16.6 | 25.7 | 94.7 | 69.0 |

The limit is `latency_floor` on the same machines, just before the run. The limits in the earlier series' tables are the benchmark's own estimate from host 0's disk and loopback, which omits the network.

| Thread time per second of a leader | First 90% by CPU | Last 10% |
|---|---|---|
| Computing, with TLS | 6.9% | 32.4% |
| In the kernel | 3.1% | 10.3% |
| On disk | 15.1% | 26.0% |
| Waiting for a CPU | 11.1% | 27.2% |
| Asleep | 63.7% | 4.1% |

The last machines were slower ones. Three sent 2.4% of the ticks and 57% of the slowest, with syncs and CPU waits of 1.4 to 2.7 times the mean, and less work than it.
There were 83 failovers in those 55 s. On R's quieter machines the same window had none, a border p99 of 15.7 ms and a command p99 of 42 ms.
The crowded region had over two thirds of the late commands.

### Raising the commands

| Offered, per s | Completed | Command p99 outside the crowded region, median second | What breaks |
|---|---|---|---|
| 600,000 | 520,000 | 87-123 ms | The crowded region sheds |
| 900,000 | 757,000 | 184-234 ms | The same. There were 34 failovers in 25 s, and 98.8% of the ticks were on time |
| 1,500,000 | 1,040,000-1,180,000 | Infinite after 5 s | Other regions shed too. Pauses reached 2.1 s |

Outside the crowded region, latency was normal 10 s after the last step, when the clients' backlog had drained.

### What stands in the way

1. **The burst saturates the hottest leaders.** Four times the load is 190,000 commands/s for the crowded region, and about 50,000 for each of the next three. A move costs a leader under 1 µs, but this mix 6 to 13,
   and [its profile is flat](world-wide-commands.md). Those regions queue for up to 5 s, which is far more than 1% of a minute's commands. Flat transfers, offers and carries would help, as would splitting such a region.
2. **Slow machines are evacuated at ten regions per second,** and stay relays, followers and receivers of payments meanwhile. With many of them, that backlog never ends.
3. **After a zone's loss the survivors carry half as much again, and the repairs.** Slow ones then take seconds to elect leaders: the p99 of L's pauses was 2.0 s, and R's 0.5 s.
4. **Packets.** The nodes still exchange 400,000 to 560,000 per second, and the machines spend about as much CPU on them outside the nodes as the nodes use.
