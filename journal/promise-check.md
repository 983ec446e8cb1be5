# The black-box promise check

## Problem

The simulator and the benchmark's checker share types with the runtime, and the simulator replaces the threads, TLS and HTTP.
A check was needed that sees only what a client sees.

## Design

A general linearizability search was not tried: its cost grows exponentially with the commands that are in flight during an
outage. The feed already claims an order, so the checker verifies that claim instead. A run registers its own quantity, which
no physics moves, so a sequential model predicts every value exactly.

## What it detects

`mutate` alters 22 observations, and each is reported. That only shows that the checker works, so five of the simulator's
deliberate bugs were also compiled into `zinc-flux` and run on three nodes for 20 to 60 s:

| Bug | Result |
|---|---|
| Keys held only in memory | Detected in 1 of 1 runs |
| A command acknowledged before its commit | 2 of 2 |
| A send before its commit | 2 of 2 |
| A skipped rejoin | 0 of 3 with independent random faults; 2 of 2 with the `stale_majority` fault, which was added for it |
| A read without a quorum | 0 of 4, also after `pause_in_turn` was added for it |

The likely cause of the last row is that a resumed process finds its successor's messages in its socket buffers and steps down
at once. Signals cannot make a partition, so that bug remains the simulator's to detect.

## Findings

| Finding | Change |
|---|---|
| Seed 313: a deposed leader answered a later leader's change cursor from its older state. The cursor went from sequence 1752 to 1745, and commands arrived twice | A cursor from another tracker takes ReadIndex first |
| A restart of all five nodes with one empty disk blocked 45 of 60 regions and the directory. Each needed its own `region recover`, which discards commits without a further question if a survivor is unreachable at that moment | `region recover all`, for which the server requires a quorum |
| Another cluster on the host took the port of a stopped node | `up` keeps the ports bound while it runs |

A wrong guess: audits were expected to be needlessly `incomplete` during moves and failovers. All 520 audits and exports during
40 moves, 8 kills, 3 pauses and a drain were balanced.

## A listed node that is gone

Each request to a lost machine waited for its whole 7 s timeout, and the final probes send hundreds in sequence. A
connection now has 1 s, and a node is then skipped for five times as long as the attempt took. A refused connection takes
no time, so restarted nodes still get requests at once, which is when stale answers are most likely. With one silent
address among six and 20 s of load, the check took 34 s; before, it was stopped after 7 minutes.

## The check of `7649bd1`

The runtime had its default settings, and no run reported a violation. The *busy* world has 36 regions of 4 by 4 cells
at 60 Hz, so that three nodes exceed `busy_tick_count`; the other runs use the tool's `world.toml`.

On one host, for 300 s each. The upgrades start from `11b54f2`.

| Run | Seed | Faults | Commands | Reads | Exports | `region recover all` |
|---|---|---|---|---|---|---|
| 1 node | 632973 | 106 | 58,432 | 60,301 | 579 | 0 |
| 3 nodes | 746896 | 81 | 48,550 | 49,115 | 484 | 1 |
| 5 nodes | 203029 | 78 | 41,991 | 42,874 | 417 | 3 |
| 3 nodes, busy | 687212 | 83 | 25,365 | 30,572 | 285 | 2 |
| 5 nodes, busy | 441852 | 87 | 44,747 | 53,292 | 467 | 0 |
| 3 nodes, upgrade | 750787 | 85 | 46,867 | 50,522 | 444 | 2 |
| 5 nodes, upgrade | 717790 | 79 | 46,232 | 47,042 | 422 | 2 |

On separate one-core virtual machines, for 270 s each. The client had its own machine and reached both sides of every
partition. Each run had overlapping power losses of one node and of all, two-way, one-way and partial partitions, pauses,
a slow disk, clock steps of -45 s and of several hours ahead, and a destroyed machine. No node exited by itself.

| Run | Seed | Further faults | Commands | Reads | Exports |
|---|---|---|---|---|---|
| 5 nodes | 362849 | Packet loss, duplication and reordering; more power losses while the machine stayed lost | 12,560 | 13,272 | 236 |
| 3 nodes, busy | 915376 | Both survivors lost power, the machine returned empty, and `region recover all` released every group | 12,389 | 13,617 | 239 |

| Other check | Result |
|---|---|
| `mutate`, on the history of seed 203029 | 22 of 22 detected |
| Simulator, seeds 100,000 to 199,999 | None failed |
| Deliberate bugs | 14 of 14 caught. The rarest, a follower that answers before its sync, fails 16 of 2,000 seeds |

The same set had passed on `5786e29`, with other seeds (simulator: 0 to 99,999) and without `mutate`. It was repeated because
of the first finding below.

| Finding | How it was found | Change |
|---|---|---|
| `status` listed a quantity that never flows as throttled. It named those with the highest escrow fraction, which is all of them once an acknowledgement has drained the link | Reading the status after a passing run. No check covers its text | The tick records the quantities that it refused |
| A backup of many large regions caused up to 360 elections | Counting elections during backups | [Markers are paced](wide-inputs.md#backups-caused-elections) |
| Headers above 64 KiB got 200. `hyper` applies `max_buf_size` only between reads | A test of the documented limit | `max_header_size` |
| The timer of a postponed sync could stay in the past, so that the node would spin until its next write | Reading the code; it was not reproduced | The timer is canceled |
| The benchmark's test of a host restart failed once, and in 3 of 72 repetitions of its scenario. It took a pause as proof of the failover, which had ended 9 ms after a tick and delayed none | `.ci/run` | The test finds the failover in the history. Its timing, workload and seed are unchanged |

Two known limits stay, because neither loses data or gives a wrong answer. A host that crashes after each committed tick
is [not paused](physics-failures.md). A peer that missed a removal admits that node until it hears from another; closing
that window would make every connection depend on the directory.

The checker takes a 400 for a valid command as a violation, so no run set a clock back by more than the 60 s that a key may
be ahead.

## The check of `aba8907`

It covers the changes since `8ce98e4`, from which the upgrades start. The runtime had its default settings, and no run
reported a violation. Runs on one host took 300 s each.

| Run | Seed | Faults | Commands | Reads | Exports | `region recover all` |
|---|---|---|---|---|---|---|
| 1 node | 467083 | 97 | 71,380 | 72,868 | 530 | 0 |
| 3 nodes | 662111 | 74 | 49,415 | 51,712 | 469 | 3 |
| 5 nodes | 537138 | 79 | 42,865 | 44,082 | 404 | 2 |
| 3 nodes, busy | 870303 | 89 | 38,145 | 46,511 | 352 | 3 |
| 5 nodes, busy | 504044 | 78 | 32,788 | 39,067 | 338 | 2 |
| 3 nodes, upgrade | 731994 | 84 | 50,846 | 53,306 | 476 | 1 |
| 5 nodes, upgrade | 317437 | 86 | 38,762 | 40,288 | 380 | 3 |
| 5 nodes, busy, one slow node at a time | 9028 | See below | 54,432 | 66,134 | 572 | 0 |
| 5 machines | 481207 | See below | 21,769 | 22,872 | 491 | 0 |
| 3 machines, busy | 926534 | See below | 20,347 | 22,217 | 399 | 0 |

The first seven had also passed on `9491b15`, before the fix below, with other seeds and 573 faults.

The tool's own faults hardly reach the moves off slow nodes: one occurred in those 14 runs. In the extra run, `--cluster`
checked a world in which one node after another was stopped for 40 ms of every 100 ms. That moved 12 regions off three nodes.

The last two worlds ran at the same time for 390 s, on five two-core virtual machines with the client on a sixth. Their faults were
five power losses of one machine and three of all, seven partitions (two-way, one-way, partial and total), packet loss,
duplication and reordering, slow disks, a pause, a SIGTERM, a clock step of -45 s, and a destroyed machine that returned empty.

| Other check | Result |
|---|---|
| `mutate`, on the history of seed 537138 | 22 of 22 detected |
| Simulator, seeds 300,000 to 399,999 | None failed |
| Deliberate bugs | 14 of 14 caught. The rarest fails 18 of 2,000 seeds |
| Stored format | The encodings are unchanged, so no fixture was added. The upgrades open the data directories of `8ce98e4` |
| The simulation sample that grows until it reaches every fault path | Seeds 0 to 199 must still pass, and every path must still be reached, now within 1,200 seeds. It would miss a path that becomes up to six times rarer, so it was not as strict, and was replaced. The original 200 seeds fail the coverage assertion on this code. The test now runs 1,200 fixed seeds and requires six per path, which is the original frequency. An independent review found it as strict. About 0.6% of the seeds reach `TickOutcomeUnknown`, so a calculated 28% of timing changes still fail it. The fix for that is a generator that reaches the path more often, not another limit |

| Finding | How it was found | Change |
|---|---|---|
| Unlogged acknowledgements let the logged escrow grow to 16 sends above the real one. With a bound above about 2^60 it wrapped, and a send exceeded the bound | Reading the code, then a test; the runs above passed without the fix. The test's first version passed too, because its oversized request was throttled, which logs the acknowledgement | The capacity ends where the logged escrow would wrap |
| A new leader starts from the logged acknowledgement, so it overstates the escrow until its neighbor answers | Reading the code | Listed as a limit in `docs/guarantees.md` |

## The check of `cbe47b3`

It covers the changes since `d50efbc`, from which the upgrades start. No run on this commit reported a violation. Each row of one
host sums two runs of 300 s, with the data in memory.

The tool's own faults cause few planned handovers. In the *handovers* runs, a wrapper added three clients that keep moving regions,
and two graceful restarts per round. The *mixed* runs also choose either build at each such restart, so both versions run throughout.

| Run | Seeds | Faults | Commands | Reads | Added moves |
|---|---|---|---|---|---|
| 1 node | 47064, 395169 | 176 | 83,949 | 85,995 | |
| 3 nodes | 467373, 12715 | 178 | 65,416 | 65,643 | |
| 5 nodes | 955270, 394039 | 150 | 51,982 | 52,112 | |
| 3 nodes, upgrade | 645756, 673917 | 167 | 64,268 | 64,321 | |
| 5 nodes, upgrade | 899974, 917542 | 174 | 66,921 | 66,528 | |
| 3 nodes, busy, handovers | 290831, 821666 | 132 | 61,574 | 68,891 | 485 |
| 5 nodes, handovers | 75304, 787183 | 133 | 64,989 | 64,971 | 744 |
| 3 nodes, mixed | 327658, 566547 | 125 | 60,038 | 60,877 | 535 |
| 5 nodes, busy, mixed | 127115, 837096 | 113 | 55,876 | 61,697 | 713 |
| 5 machines, handovers | 583201 | See below | 8,400 | 8,620 | 841 |
| 3 machines, busy, one old node | 771934 | See below | 7,936 | 8,267 | 937 |

Of the moves, 657 went from a new to an old node and 655 the other way. The last two worlds shared five virtual machines for 330 s.
Their faults were four power losses of one machine and two of all, five partitions (two-way, one-way, partial and total), packet loss,
duplication and reordering, slow disks, a pause, three SIGTERMs, an emptied data directory and a destroyed machine. No clock was stepped.

| Other check | Result |
|---|---|
| `mutate`, on a five-node history of `52531fe` | 22 of 22 detected |
| Simulator, seeds 500,000 to 559,999 | None failed |
| Voter restarts during handovers, seeds 500,000 to 501,599 | None failed |
| Deliberate bugs | 14 of 14 caught. The rarest fails 20 of 2,000 seeds |
| Existing fault tests | None was weakened. The simulator's generator only gained faults |

Nine runs had preceded the fix below. Seven passed. Seeds 946855 and 981301 failed only because the wrapper indexed the empty region list
of the second finding; every other check of theirs passed.

| Finding | How it was found | Change |
|---|---|---|
| A successor that was paused during a handover later deposed the resumed leader, and 15 ticks of interior flow were rewound | Reading the code, then the same test on both commits. The promise check cannot see it, because its quantity has no interior flow | [A new term begins](handover.md#a-request-that-outlived-its-handover). The test of the timeout keeps its limit and expects that term; the change was reviewed independently |
| A node with an empty disk that has not reached a peer answers `status` with no world, and advises `init` | The wrapper's failure | None. The message is in `d50efbc` too. In a test, `init` refused while the peers were down, and the world then recovered whole |

## The check of `c916d86`

It covers the changes since `cbe47b3`, from which the upgrades start. No run reported a violation. Runs on one host took 240 or 300 s,
with the data in memory. The last three rows repeat the check for 180 s on `1adfac0`, which has the fix below.

| Run | Seeds | Faults | Commands | Reads | Added moves |
|---|---|---|---|---|---|
| 1 node, plain and upgrade | 603004, 198759 | 144 | 71,085 | 71,402 | |
| 3 nodes, plain and busy | 856779, 829151 | 150 | 49,566 | 52,416 | |
| 5 nodes | 335947, 577071 | 139 | 46,737 | 46,825 | |
| 3 and 5 nodes, upgrade | 257448, 72736 | 130 | 49,693 | 49,184 | |
| 3 nodes (busy) and 5 nodes, handovers | 552581, 448588 | 78 | 53,862 | 57,405 | 978 |
| 3 nodes and 5 nodes (busy), mixed | 349881, 346045 | 79 | 63,222 | 67,391 | 1,213 |
| 5 machines, handovers | 640177 | See below | 6,760 | 6,761 | 608 |
| 3 machines, busy, handovers, upgrade of one node | 218846 | See below | 5,994 | 6,099 | 723 |
| Fixed, 1 node | 474112 | 42 | 26,511 | 26,695 | |
| Fixed, 3 nodes, upgrade | 264020 | 55 | 19,928 | 19,982 | |
| Fixed, 5 nodes, handovers | 504056 | 20 | 25,668 | 26,077 | 487 |

Two worlds shared five virtual machines for 250 s. Their faults were five power losses of one machine and three of all, three partitions
(two-way, one-way and partial), packet loss, duplication and reordering, a slow disk, a pause, two SIGTERMs and an emptied data directory.
No clock was stepped and no machine destroyed.

| Other check | Result |
|---|---|
| `mutate`, on the history of seed 335947 | 22 of 22 detected |
| Simulator, seeds 620,000 to 659,999, and 660,000 to 679,999 after the fix | None failed |
| Deliberate bugs, after the fix | 14 of 14 caught. The rarest fails 20 of 2,000 seeds |
| Stored feed | With 42,720 commands, so that entries were evicted and archived, each build read the same feed from the other's data directory and backup |
| A 1 Hz region, in virtual time | 80 failovers rewound at most one tick each, and 40 handovers none |
| The benchmark's date of a disk fault | With 400 ms added to the damage, `survives_disk_faults` fails in the old order and passes in the new one. The test is unchanged, and an earlier date cannot shorten a measured pause |

| Finding | How it was found | Change |
|---|---|---|
| A node that was paused during `link reconcile` later applied its outdated counters. If the repair had been repeated and an account had crossed the border meanwhile, the link halted again and the audit failed. The defect is older, but the client now repeats a repair after 6 s | Asking which long requests are safe to repeat, then pausing the coordinator at each millisecond: 14 of 90 cases failed. The promise check halts no link, so it cannot see this | Each write requires the link generation that was read before the halt. A deadline was rejected, because it would not stop a delayed packet |
| No test of the cluster or replication crates failed when a successor repeated its acknowledgement before its sync | Removing the condition | A test. The code was correct |

## The check of `32265e2`

It covers the CPU work since `5360a0f`. No run reported a violation, and the review found no defect. Runs on one host took 240 or 300 s,
with the data in memory. The upgrades and the mixed runs start from `5360a0f`, unless the row names another version.

| Run | Seeds | Faults | Commands | Reads | Added moves |
|---|---|---|---|---|---|
| 1 node, plain and upgrade | 908108, 811572 | 156 | 82,520 | 83,341 | |
| 3 and 5 nodes | 671810, 493610 | 153 | 70,296 | 69,863 | |
| 3 and 5 nodes, upgrade | 691733, 908479 | 181 | 74,478 | 74,078 | |
| 3 and 5 nodes, upgrade from 0.1.0 (`11b54f2`) | 959229, 818407 | 149 | 69,143 | 69,243 | |
| 3 nodes (busy) and 5 nodes, handovers | 165154, 334329 | 96 | 69,170 | 74,736 | 931 |
| 3 nodes and 5 nodes (busy), mixed | 620293, 46086 | 70 | 70,909 | 77,003 | 1,058 |
| 5 machines, handovers | 731905 | See below | 7,970 | 8,109 | 491 |
| 3 machines, busy, handovers | 748213 | See below | 6,639 | 7,100 | 628 |

Two worlds shared five virtual machines for 200 s. Their faults were five power losses of one machine and three of all, three partitions
(two-way, one-way and partial), packet loss, duplication and reordering, two slow disks, a pause and a SIGTERM. No clock was stepped, and
no disk or machine was lost.

| Other check | Result |
|---|---|
| `mutate`, on the history of seed 334329 | 22 of 22 detected |
| Simulator, seeds 720,000 to 759,999 | None failed |
| Deliberate bugs | 14 of 14 caught. The rarest fails 20 of 2,000 seeds |
| Border margin | A temporary assertion at the end of each record compared both margins and each column's sum with the exact logged values. It held in the ledger's region tests and in seeds 770,000 to 772,999 |
| Packers | Old and new code wrote the same 280 MB for 400,000 random vectors and checkpoints, into buffers with random prior contents. The host has AVX-512 |
| Generator | Old and new code wrote identical histories in virtual time, with narrow and with wide pools, and identical reports for `every_fault.toml`. The applied counters are cumulative, so the next tick's digest sees any change after the earlier digest |

The mean times below are virtual, in ms, old and then new, over 300 handovers or 100 restarts of three 60 Hz regions in the cluster tests'
harness. On the degraded network the two versions draw different losses, and the differences have both signs.

| Added sync latency, network | Handover pause | Rejoin |
|---|---|---|
| 0 ms | 7.0, 7.0 | 14.0, 14.0 |
| 4 ms | 18.9, 18.9 | 27.2, 27.2 |
| 14 ms | 51.7, 51.7 | 75.8, 75.8 |
| 0 ms, degraded | 18.1, 18.3 | 185, 196 |
| 4 ms, degraded | 30.1, 29.6 | 178, 167 |

Three conditions of `depends_on_sync` and the kept timer had no test. None of the three is redundant, and each now has a test that fails
without it. Removing one costs only time:

| Removed | Effect |
|---|---|
| The rejoin condition | A replica that has synced its log floor stays `CatchingUp` until its next input |
| The handover condition | A successor counts its deferred votes only at its next retransmission or message |
| `applied < committed` | A follower applies a committed membership only at its next input |
| `timer <= time` in `can_keep_timer` | A command that waits for a tick which never occurs is answered after 76 ms instead of within 35 ms |

`COMMIT_DELAY_MARGIN` only avoids early wake-ups, so it has no test.

## Blind spots

The benchmark passed with three planted bugs, and the promise check never provoked the stale lookup of 0.1.0. In each case the fault
happened, but no client asked at the instant at which the answer was wrong.

| Bug | What failed to show it | What shows it | Findings |
|---|---|---|---|
| Stale lookup | Two clients that carry an account around three regions beside the other clients: 0 of 523 lookups, probably because the shared interpreter made a lookup slower than a parcel | One such client alone for 300 hops, with the write and the carry in one command | 47 of 1,060 |
| Keys lost at a failover | Players, who retry only what is in flight | A probe that repeats its previous command after each new one | 8 in `three_failures`, 27 in `every_fault` |
| Skipped rejoin | An old disk beside two current replicas | An old disk and a lagging replica while the current one is suspended | 3 and 3 |
| Read without a quorum | An isolated leader, which steps down before its successor commits | A read while every other node is suspended | 1 |

Partitions use a wrong static neighbor entry in a node's network namespace, which drops packets silently, per direction, and needs no
packet filter. Across the upgrade from 0.1.0, 153 feed entries differed only in the wording of `account_moved`, so such runs compare
the numbers in a refusal's text.

## Release 0.2.0

`.ci/release-promises` ran twice with new seeds. Eight of its twelve runs of this release passed. None of the four failures lost or
duplicated a unit.

| Run | Finding | State |
|---|---|---|
| Five nodes | Four commands got 404 `unknown_region` for a region that had just been added | Open. A node must ask the directory before it denies a region |
| Upgrade after a kill | A retried addition got 409, because its own account existed. The check then also miscounted the heir's cells | Fixed while the account is still in its new region; no directed test, and not rerun |
| Three nodes | A command got 410 `region_removed` | Open. The manual allows it once the keys are gone, and the checker never does |
| Upgrade after a kill | An export refused format 2, apparently in the old command against new nodes | Open in the check |
