# Where the time goes at full size

The build is `b7ad05b`, release 0.3.0. This is a single run on noisy virtual machines. An [earlier table](time-breakdown.md) has a tenth of
this size, on one machine.

`thousand_nodes.toml` without its fault ran on 24 machines of 8 cores in three racks, with four more for the players and one for the checker. After
65 s of warm-up, it carried 31.5 million transfers/s and 200,000 commands/s for 20 s, and passed the checker.

| Phase, ms | Limit, typical / p99 | Typical | Slowest 1% from | Half of the machines | 90% | Last | Long tail |
|---|---|---|---|---|---|---|---|
| Wait for the tick to begin | | 0.7 | 7.4 | 0.7 | 1.2 | 1.9 | 0.6 |
| Compute, replicate and sync | | 6.2 | 26.1 | 6.0 | 10.3 | 15.7 | 5.4 |
| Send to the neighbor | | 0.5 | 14.4 | 0.4 | 1.4 | 3.3 | 1.9 |
| **Whole tick** | **4.6 / 18.5** | **8.3** | **37.4** | 8.2 | 14.3 | 23.1 | 8.8 |
| Command | 4.6 / 18.5 | 23.4 | 62.0 | 22.1 | 29.8 | 43.1 | 13.3 |

The machine columns rank each machine's median. Their tick p99s were 26, 49 and 156 ms. The limit is the `latency_floor` probe on the same machines,
minutes earlier. It always crosses machines, and half of the sends do not; those that do took 9.9 / 43.3 ms.

| Share of the time, for the 247 nodes above 2% of a core | First 90% by load | Last 10% |
|---|---|---|
| Computing | 9.2% | 17.5% |
| Sending and receiving, with TLS | 1.7% | 3.3% |
| Waking and switching threads | 1.8% | 3.4% |
| On disk: CPU, and blocked with no thread running | 1.6% and 4.7% | 3.0% and 5.0% |
| Waiting for a CPU | 9.2% | 22.4% |
| Asleep until the next tick or packet | 67.3% | 44.1% |

CPU and its wait come from `schedstat`, the states from samples, and the split of the CPU from one profile of 2 s, so the rows do not sum to 100%.

- **The last were slower machines.** Two had 46% and 58% CPU steal, against a median of about 17%. They sent 4% of the samples and 52% of the slowest 1%.
  The first still ran 2,596 ticks/s, against a mean of 3,160, although slow-node avoidance was on.
- **A command** takes five times the limit.
- **CPU** was 39.8 cores. The [calculated floor](commit-path.md#roofline) of 68 µs per tick gives 5.2, without commands.
- **Placement** changed a leader about 7,800 times for 6,000 regions, mostly in the first 45 s, with a p99 pause of 319 ms.

On one quiet 32-core machine, three runs of Zirconia took 3.3 to 3.6 cores. A tick took 3.0 / 9.9 ms against a limit of 0.7 / 1.2, and a command 12.2 / 21.6.

## Method

- **Phases.** A patch of the benchmark read the checker's observations of the measured window: a tick's `scheduled_us` and `begin_us`, its `resolved`
  event, and the receiver's first `held` event with its sequence. It omitted receivers that tick more slowly, and ticks that did not commit. A command
  counted for the machine of its region's latest leader.
- **Today.** [`zinc-flux-bench run --breakdown`](../docs/benchmark-reports.md#breakdown) replaces that patch. Its whole tick also counts skipped ticks,
  and it splits CPU into user and system time instead of using a profile.
