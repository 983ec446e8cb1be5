# A cluster that is short of CPU

## The problem

At full size, a saturated cluster [ran half of its ticks and shed too little](peak-evening.md#what-stood-in-the-way) (N980). `overload_spread.toml` is a twentieth of that
workload: 48 nodes and 15,000 commands/s, with 60,000 for 5 s. With the nodes confined to two cores and the players on others, the earlier build ran 48 and 62% of its ticks in two runs,
had 20 and 1 failovers, paused borders for up to 9 s, and answered after a median of 12 and 6 s. The ticks alone take about 1.3 cores.

Every figure here is one run, on a host whose other cores were saturated by builds. Equal runs differed by up to half, so they show directions and not exact gains.
The later builds also have cheaper payments and other placement rules. Nothing here was measured at full size.

## What grows

A build counted every message by kind.

| Messages per second | Light load | Overloaded | Cause |
|---|---|---|---|
| Appends | 23 MB | 22 to 26 MB | No growth. Repeated appends and hedges, our first guess, are not the feedback |
| Snapshots and their blobs | 0 | Up to 11 MB | They began and ended with moves off "slow" nodes. On four cores, a burst caused 200 leader changes, and all traffic rose from 33 to 117 MB/s during them |
| Route queries and updates | Under 100 | 6,000 to 23,000 | Late requests and frames. With the limit, 2,000 to 5,500 |
| Resent forwarded commands | 0 | Up to 6,500 | Half of them follow a `NotLeader` after a move |
| Raft heartbeats and replies | 900 | 9,000 to 21,000 | Mostly the read index of each trace |

## The limit

A node limits the rate of estimated work, and adapts it to its own delays. A window would fill with requests that wait for a failover or a lookup.

| Signal and target | Ticks on time | Commands/s | Verdict |
|---|---|---|---|
| Median timer delay of 4 ms | 88% | 8,500 | Only the busiest nodes are that late |
| 2 ms | 98% | 9,700 | But a healthy leader of 48,000 commands/s is also 2 ms late, from its own holds of the lock |
| 1 ms | 99% | 6,100 | The CPUs stay busy, because smaller batches cost more |
| 1.5 ms while 2 to 3% of the ticks are missed | 96 and 97% | 6,800 and 8,500 | Kept, with 4% |
| The median response time | | | Not built: a slow network or a silent shard would throttle a healthy node |

**Refusals do not help a burst.** On three cores, a limit at 20 ms shed 32,000 commands of the burst and had 17 failovers, with 231 leader changes. No limit shed none.
The first 12 s of a shortage therefore have limits that only prevent a collapse. Three bursts then shed nothing, had no failover, and ran 91 to 95% of the whole run's ticks.

**Ticks cost goodput.** In one run, two cores carried all 15,000 commands/s at 150 ms while they missed ticks, and 6,800 once the limit kept them.

## Other feedbacks

| Feedback | Evidence | Change |
|---|---|---|
| The minimum credit was 14 s of work for a starved leader. Requests timed out after 5 s, and stayed in its queue beside their retries | The p99 at twice the load was 25 s | Once a request takes 500 ms, a flow may queue only 2 s of its service. The p99 was then 5 to 9 s, of which clients wait 5 |
| A node that limits its commands lost the load that excused its delay, and was evacuated | At twice the load, 55% of the ticks with such verdicts, and 87% without | No verdict while most fast leaders are short of CPU |
| A handover resent up to 256 KiB per millisecond, and became an election after 100 ms | Read in the code, and not measured by itself | Its timers follow the node's pauses |

The simulator's commands can now take CPU time. Its first runs showed that the limit ignored the regions' queues, and that it rose too fast while ticks were still missed.

## What remains

Two runs of the last build offered 30,000 commands/s to two cores for 32 s. These figures cover the last 14 s.

| Run | Ticks on time | Commands/s | Failovers |
|---|---|---|---|
| 1 | 77% | 18,000 | 27, within one second |
| 2 | 91% | 13,500 | 0 |

- A region that moves gives its new leader another 12 s of burst allowance. Placement has since stopped its relief moves on a late cluster; these runs lack that.
- The failovers of run 1 were probably one node that did not answer within the 300 ms that a node may ask for. We did not confirm it.
- Clients hold up to 5 s of refused commands, so latency is normal only once that backlog has drained.

With 8,000 idle regions on five nodes, two cores and 60,000 commands/s (N820), the nodes completed 10,000 per second, shed the rest, and had no failover.

## Steady CPU steal

`cpu_steal.toml` with 60% steal, pauses of up to 30 ms and 40,000 commands/s has a p99 of 80 ms without a limit. Its timers are late and it misses a fifth of its ticks,
so the limit began after about 20 s, fell to its minimum, and stayed: 5,400 commands/s at a p99 of 5 s, with no better borders. A node cannot tell that from a machine
that its own commands saturate, so the limit is now its own test (`tick_tolerance.rs`).

| Build | Shed in `cpu_steal.toml` | Ticks on time in `overload_spread.toml`, 15,000 commands/s on two cores |
|---|---|---|
| The limit stays | 1,300,000 in 60 s | 94% |
| It ends after 1.5 s of consecutive readings at a quarter of the rate | 1,350,000 in 60 s. The rate probably varied too much | 85% |
| It ends after 3 s below half of the rate, by the mean of the missed ticks | 46,000 in 50 s | 84%. Four of 48 nodes ended their limit |

These are single runs at a load average of about 100. The last one's borders were four times as late as the first one's before any limit had ended, so the cost under a real overload is not established.
