# Placement and the control plane at 1,000 nodes

## Problem

A node's cost must not grow with the cluster. An I/O prototype had shown 9.3 cores for 200 nodes with
spread replicas and 4.2 with disjoint replica sets, small records and a lazy follower: connections,
heartbeats and syncs are paid per partner.

## Decisions

| Question | Chosen | Not built, and why |
|---|---|---|
| Replica sets | Disjoint triples, drawn from the failure domains with the most unassigned nodes: 334 sets for 1,000 nodes | Random sets: each node would have up to 36 partners. |
| Failure detection | Partners exchange heartbeats; every node sends the directory one report per second | Gossip: more traffic per node, and placement needs one decision maker anyway. The cost is one node with a connection to every other. |
| Routing data | Every node stores the whole view, in versioned pages | Lookup on demand fails when the directory is down. |
| Balancing | Tick load and region count as two measures with separate thresholds | One weighted sum lets 20 idle regions offset a saturated core, or moves regions for differences that cost less than the added wake-ups. |

The thresholds leave `zirconia.toml` alone on purpose: its fast regions use a few percent of a core.

## What failed

1. **1,000 processes did not start in 200 s** on a loaded host. The first guess was a flood of
   registration entries. A profile of the seeds showed 88% of their time in P-384 arithmetic, the
   default of both `rcgen` (keys) and `rustls` with `ring` (key exchange). P-256 keys alone left P-384
   at over 60%. The slow seeds also missed pings, so their peers dialed again, and each retransmitted
   report was answered with the whole view. Whole views now go through a paced queue and are never
   retransmitted, and the start took 8.3, 9.4 and 12.9 s on an otherwise idle 32-vCPU host. Listing X25519
   first, in the same change, did nothing: `rustls` ranks the groups itself, so it only added a
   HelloRetryRequest. On an overloaded host, P-384 again took 60% of the directory's leader. It is now
   removed, and a test checks the negotiated group.
2. **A healed partition fragmented the placement.** In virtual time, cutting off 200 of 1,000 nodes
   for 40 s left 523 replica sets instead of 334. The probable cause: a returning leader reports before
   its partners, which still count as dead. A replica is now replaced only if its own leader cannot
   reach it either. That run was not repeated; a nine-node test covers the case.
3. **Rebalancing moved regions twice.** After a rack returned, nodes with 12 regions were in their
   cooldown, so nodes with 6 gave theirs away: 349 nodes dropped to 5. A move must now cross the mean.
4. **Moves cost the directory 17 MB/s**, because 35 moves per second each sent a 32-region page to
   1,000 nodes. A page now holds 4 regions.
5. **A second directory.** The directory was created with one voter and grown later. The simulator
   rolled that disk back to the one-voter time, and the node led alone beside the real group. The
   first entry now names three seeds, which a rejoin must ask.
6. **"Region 0 does not exist".** Pages are written atomically, so a stored view seemed safe. A
   corrupt log loses an arbitrary subset, however, and the rest still carried the newest version, so
   no update repaired it. A manifest now detects that, and the node fetches a whole view.

## 1,000 nodes in virtual time

`thousand_nodes.toml` at `0aa3de1`, with racks of 40 nodes, passed with every correctness field zero. It took 16 minutes,
48 CPU-minutes and 36 GiB on eight shared vCPUs; an earlier build needed 20 minutes and 48 GiB.

| Fault | Pause, ms | Catch-up, ms |
|---|---|---|
| Power loss of a rack for 3 s, at 1 s | 375 | 2 |
| Partition of nodes 600-799 for 30 s, at 7 s | 374 | 367 |
| Loss of a machine, at 40 s | 374 | 2 |

## Cost per node

`equal_load.toml` on an otherwise idle 32-vCPU host, medians of three runs. The busiest node has a
connection to every other, which identifies it as the directory's leader.

| Nodes | Median CPU | Median RSS | Median connections | Busiest CPU | Busiest RSS | Busiest connections |
|---|---|---|---|---|---|---|
| 50 | 0.0098 cores | 33.8 MB | 15 | 0.021 cores | 42 MB | 51 |
| 200 | 0.0096 cores | 35.6 MB | 16 | 0.044 cores | 55 MB | 200 |
| 1,000 | 0.0103 cores | 39.2 MB | 16 | 0.150 cores | 107 MB | 1,054 |

Median memory first grew by 22% (33.0 to 40.2 MB, one run each), because every node held a route for
every region and copied the view on each update. With routes created on first use and updates in
place it grows by 16%; other commits lie between the two measurements. The view itself, and the
benchmark's own copy of the world, still grow with the number of regions.

At `5786e29`, with huge pages, three runs each; the host had vCPU contention:

| Nodes | Median CPU, cores | Median RSS | Median connections | Busiest CPU | Busiest RSS, MB |
|---|---|---|---|---|---|
| 50 | 0.0094, 0.0090, 0.0089 | 47 MB | 14, 14, 13 | 0.021-0.023 | 58-60 |
| 200 | 0.0088, 0.0087, 0.0086 | 49 MB | 12, 12, 12 | 0.044-0.047 | 62-67 |
| 1,000 | 0.0095, 0.0106, 0.0113 | 56 MB | 14, 12, 13 | 0.156-0.178 | 116-149 |

CPU at 1,000 nodes is 22% above that at 200, which misses 20%. It rose with the time that the vCPUs waited in each round
(60, 99 and 196 s); the least contended round has 8%. Huge pages add about 15 MB per node: 47.8 against 33.2 MB at 50 nodes
and 49.7 against 34.4 MB at 200, one run each with `MIMALLOC_ALLOW_THP=0`.

### What still grew

Nine more rounds of `8ce98e4` showed that the CPU miss came from the host. Rounds in which the vCPUs waited under 13 s had
a spread of 2-19%, in no consistent direction; the others had 4-38%. A profile at 200 and 1,000 nodes had no user-space
function that grew with the cluster. The one large difference was the kernel's zeroing of huge pages, 8% of a node's CPU
at 1,000 nodes on a saturated host. Half of it came from a 1.5 MB allocation for each zero-filled segment, now a static buffer.

A counting allocator gave a live heap of 9.4 MB at 50 nodes and 11.5 MB at 1,000, of which the benchmark's own plan
had 1.0 MB. Huge pages and the allocator's size classes turned those 2.1 MB into 8 MB of RSS. Without spare capacity in
the view, its stored pages and the plan, the difference is 1.6 MB. The two changes were measured together, alternately:

| Commit | Nodes | Median CPU, millicores | Median RSS, MB | Median connections |
|---|---|---|---|---|
| `8ce98e4` | 50 | 9.06, 8.90, 9.30 | 48.7, 48.8, 48.7 | 13, 13, 13 |
| | 200 | 8.67, 8.70, 8.61 | 50.6, 50.7, 50.7 | 12, 11, 12 |
| | 1,000 | 10.10, 9.00, 8.44 | 57.0, 56.9, 56.9 | 13, 12, 11 |
| `410d186` | 50 | 8.83, 8.85, 9.27 | 49.0, 49.0, 49.0 | 15, 13, 13 |
| | 200 | 8.75, 8.95, 9.28 | 50.9, 51.0, 51.0 | 13, 12, 11 |
| | 1,000 | 9.59, 8.98, 10.21 | 53.1, 54.5, 55.0 | 16, 12, 12 |

Memory growth fell from 17% to 11%. CPU did not improve: both builds meet 20% on a quiet host. The other six rounds of
`8ce98e4` had, at 1,000 nodes, 9.68, 8.94, 9.94, 10.58, 11.81 and 8.60 millicores with 75, 10, 81, 32, 108 and 1 s of waiting.
In the third and fifth, 1,400 and 2,600 leaders changed and border p99 was 5 s; the connections doubled with the
failovers. The probable cause is a stall of the host or its disk; it was not examined. With only eight CPUs, the directory
leader reached about 500 MB in two of three starts of 1,000 nodes; [see below](#memory-in-a-slow-start).

The remaining megabyte is the view, about 170 bytes per region. Dropping it would make routing depend on the directory.

## Slow nodes

On 200 virtual machines, a few leaders with CPU steal had two thirds of the slow commits; see
[separate machines](separate-machines.md).

| Question | Chosen | Not built, and why |
|---|---|---|
| Measure | Time from a tick's due time to its commit | Steal from `/proc/stat` misses a busy neighbor process, a slow disk and a slow follower, and cannot be simulated. |
| Statistic | The 95th percentile in two of three seconds | A mean moves regions after one long stall, which is over by then. |
| Threshold | Twice the median node, and half a tick period | An absolute limit alone moves everything when the network or a shared disk is slow. |
| Target | An idle replica set, for all of the node's fast regions | A partner already leads fast regions and would keep the slow node as a follower. One target per region triples the wake-ups. |
| Slow follower | Its leader counts as slow, and leaves the set | Changing the eager follower needs a second measure; such leaders had 6% of the slow commits. |
| Oscillation | Penalties of nodes and regions that double | A node without fast regions cannot be measured, so only a trial shows its recovery. |

On one host, a 30-node variant of `zirconia.toml` ran with two leaders stopped for 5-25 ms at random, 12% of the time:

| | Border p99, ms | Command p99, ms | Cores |
|---|---|---|---|
| `8ce98e4` | 15.8, 15.7, 15.8 | 32, 32, 33 | 2.40, 2.28, 2.42 |
| `5d8ef97` | 9.7, 9.6, 10.0 | 26, 26, 26 | 2.27, 2.21, 2.34 |

The 10-13 handovers of each run paused their regions for 3-6 ms at the median and 42 ms at most. Without stops,
`zirconia.toml` on one host moved nothing and used 6.50, 6.86 and 7.20 cores at a p99 of 9.3-9.5 ms.

When the new leader reports its replica later than its partner does, a move takes two handovers. Waiting for that report
would keep the region on the slow node for up to a second longer, so it stays that way.

### A delay of the whole cluster

The rule also fired during the packet loss of `soak.toml`. Nodes report its start and end in different seconds, and their tails differ by more than two times
meanwhile. Three conditions were added. The table counts the episodes of 2-30 s, of 40 in virtual time, that moved a region.

| Conditions | Episodes |
|---|---|
| None | 28 |
| Only: the node is an outlier in two rounds in a row | 5 |
| All except that one | 11 |
| All except: the median is the highest of three rounds | 2 |
| All except: the median delay is at most the tick period | 2 |
| All three | 1 |

On real processes, three runs with a minute of loss each had 12 evacuations before and none after. Three runs with six bursts of 2-7 s each had 11 and 5.
The cost is that a slow node keeps its regions [a second longer](handover.md#real-processes).

## The directory's leader

It held two decoded audit reports per region, by calculation about 50 MB for 6,000 regions, and checked them
all in one step under the node's lock. It now checks each report on arrival, retains only link ends whose other
end is outstanding, and stores the previous reports encoded. In `thousand_nodes.toml` at `1b73b02` it used
85-92 MB under load and 119 MB while the world was created, against 50 MB for the median node and 207 MB for
the largest. Its 0.17 cores in `equal_load.toml` serve 1,000 reports per second. A tree of
relays would remove most of that and of its connections; it was not built, because it would put a second node's
failure into the detection of each.

### Memory in a slow start

A build that logged its heap, its send queues and each encoded view started 1,000 nodes on eight vCPUs. The leader paces the whole views that it pushes,
175 KB each. When it is too busy to answer reports, however, every node without a view asks a seed for one, and the leader is a seed. Those answers were
not paced: it encoded up to 250 per second for peers that were reconnecting, and its heap went from 25 to 307 MB in five seconds. A node now
answers 16 such requests per second.

| Seed | Before: answers, peak heap, largest RSS in MB | Start, s | After | Start, s |
|---|---|---|---|---|
| 1 | 884, 307, 408 | 39 | 106, 36, 91 | 28 |
| 2 | 236, 53, 124 | 22 | 25, 51, 120 | 16 |
| 3 | 38, 53, 120 | 18 | 16, 42, 120 | 18 |

Only one run had the overload at its worst, so the start times prove nothing. Eight vCPUs cannot carry this world: two runs, seed 1 before and seed 3 after, had about 4,000 leader
changes and did not drain their escrow within the workload's 15 s.

## Replicas after repeated outages

After 18 minutes of `soak.toml`, the live nodes held between 5 and 33 replicas, and logs of 29 to 215 MiB. A
substitute keeps the dead node's replicas. When that node returned, its new set retained two nodes of the first
region that it received, usually the fullest ones, and every further region went to them too. With 100 random
outages of 12 nodes and 20 seeds, where the mean is 15 replicas:

| Partners of a moved region's new leader | Fullest node, average | Worst | Replica sets at the end |
|---|---|---|---|
| The region's replicas | 23-26 | 38 | 10-19 |
| The least used nodes (chosen) | 20-22 | 33 | 7-13 |

The cost is up to two more snapshots for the first region of a new set. Moving followers for their own sake was not
built: it splits replica sets.

## Long runs

Memory, disk use and the pause of planned moves in `soak.toml` are in [long-runs.md](long-runs.md).

## Without the directory

In `directory_outage.toml` the directory's three nodes stop for 60 s (12 processes, a loaded host, one
run each).

| Directory on | Longest pause of a region | Failover of a killed leader meanwhile |
|---|---|---|
| One replica set | 60 s, for the 15 of 60 regions in that set | 37 ms |
| One node from each of three sets (chosen) | 130 ms | 21 ms |

At `0aa3de1`, three seeds on a loaded host kept 99.98% of ticks on time and answered every command. The killed leader's
failover took 13-15 ms, and the longest pauses were 51, 87 and 174 ms, none of them in the second of a kill.

The second placement gives three nodes two more partners each. It needs nine nodes; in a smaller
cluster, some regions stop together with the directory. The replacement of a dead directory replica
does not preserve the separation.
