# The launch and a zone loss at full size

## Questions

One 32-core machine cannot run 1,000 nodes at 31 million transfers/s, so two results of 0.3.0 on separate machines are still unexplained or unchecked:

1. With 400,000 players, commands stalled during the warm-up and never recovered. Do they still, and what stalled them?
2. The loss of one zone left 15 regions down for good. Does every region now resume, how fast, and when do all have three replicas again?

The smallest cluster for that has 24 machines for the nodes, in three zones, and five for the players and the checker.

## Answers

The cluster had 29 virtual machines of 6 cores for about 15 minutes. They were noisy, and every figure is from a single run.

**The stall came from the client.** 0.3.0 (`b7ad05b`) stalled again: it completed 34,000 of 200,000 commands/s on 65 cores, with 482 failovers.
A profile of the players' process was dominated by the dispatcher's `check_regions` and its hashing. With the client's windows per region, the launch completes what it offers.

**Every region resumes, but the slowest are late.** The checker passed in both runs.

| Measure | Run 1 | Run 2, a later build with announced pauses |
|---|---|---|
| Cores | 29.6 | 32 |
| Command p99, ms | 100 | 722 |
| Failovers without a fault | 257 | 1 |
| Leader changes | 7,522 | 14,635 |
| Pause after the zone loss: median, p99, maximum, ms | 233, 542, 919 | 276, 1,159, 5,079 |
| Three replicas everywhere | Not within 60 s and the drain | 94 s |

In run 2, two surviving machines had syncs of 1 to 3.5 s. About 15% of the commands were shed, and some waited for 82 s (N800). After a zone loss, a group
has two voters, so it commits at the speed of the slower one, and its repair waits for those commits. `zone_loss.toml` with a `disk_latency` fault of 1.2 s
on one surviving machine reproduces it on one host: commands are shed, and the restoration takes 27.6 s.

The causes of the leader changes were not recorded; [a later run](peak-evening.md#answers) has the likely ones. On one host, the launch of Zirconia has none.

### Breakdown of run 1

| Phase, ms | Limit, typical / p99 | Typical | Slowest 1% from | Half of the machines | 90% | Last | Long tail |
|---|---|---|---|---|---|---|---|
| Wait for the tick to begin |  | 0.83 | 11.52 | 0.81 | 1.40 | 17.02 | 15.62 |
| Compute, replicate and sync | 0.75 / 3.26 | 5.79 | 42.49 | 6.08 | 9.09 | 71.17 | 62.08 |
| Send to the neighbor | 0.07 / 0.58 | 0.56 | 23.17 | 0.54 | 1.77 | 2.65 | 0.88 |
| Whole tick | 0.82 / 3.84 | 8.26 | 78.33 | 9.21 | 17.15 | 651.26 | 634.11 |
| Command | 0.89 / 4.41 | 20.99 | 100.35 | 22.40 | 230.40 | 663.55 | 433.15 |

| Thread time per second of a leader | First 90% by CPU | Last 10% |
|---|---|---|
| Computing, with TLS | 10.1% | 19.2% |
| In the kernel: sending, receiving, waking threads and submitting writes | 3.4% | 5.6% |
| On disk, in synced writes | 16.9% | 20.5% |
| Waiting for a CPU | 21.0% | 30.1% |
| The remainder: asleep until the next tick or packet | 48.6% | 24.5% |
| Holding the node's lock, which overlaps the rows above | 12.0% | 23.6% |

| Machine | Share of the slowest 1% / of all ticks | p99 of the three phases, ms | Ticks/s | Commands/s | Cores | CPU wait per CPU second | Sync, ms | Failovers |
|---|---|---|---|---|---|---|---|---|
| 0 | 37.7% / 6.6% | 15.5, 86.0, 23.9 | 4823 | 7392 | 2.06 | 4.24 | 5.00 | 0.0 |
| 13 | 23.8% / 4.8% | 15.4, 102.4, 23.0 | 3447 | 9921 | 1.57 | 2.24 | 3.55 | 3.9 |
| 14 | 16.7% / 10.6% | 15.1, 50.9, 18.4 | 7566 | 13876 | 2.19 | 4.09 | 4.05 | 0.0 |
| Mean | 4.5% / 4.5% | 11.5, 42.5, 23.2 | 3405 | 9090 | 1.31 | 1.49 | 1.76 | 11.6 |

The worst second has 19% of the slowest 1% of the ticks.
