# The peak evening at full size

## Questions

`peak_evening.toml` passes on one machine at a twentieth of its size, with a worst-minute command p99 of 94 ms on 4.6 cores. The full size would need
about 90 cores and 30 GB of account state, so only separate machines can answer these:

1. Does a world of 20,000 regions and 10 million accounts start, and pass the checker through the burst, the slow machine, the restarts and the zone loss?
2. What is the command p99 of the worst minute, and where does the time go?
3. Which rule moves leaders when there is no fault? An [earlier launch](full-size-launch.md) had up to 14,600 changes without a known cause.

The smallest cluster for that has 24 machines for the nodes, in three zones, and five for the players and the checker.

## Answers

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
