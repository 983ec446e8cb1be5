# Where the time goes

The main job is `zirconia.toml` at full size: 200 nodes, 600 regions, 40,000 players and 3.15 million transfers/s. It runs in real time, so its
duration is that of a tick, from its schedule until the neighbor holds its transfers. **All nodes shared one 32-vCPU virtual machine and one disk**,
because no cluster was available. A "machine" below is a node process, and the network is loopback. [Separate machines](separate-machines.md) has earlier runs on a cluster.

The build is `b8bff2d`. Three runs of 45+20 s passed the checker. The table shows the one with the least CPU steal; the other two follow it.

| Phase, ms | Limit, typical / p99 | Typical | Slowest 1% from | Half of the machines | 90% | Last | Long tail | Why the last were last |
|---|---|---|---|---|---|---|---|---|
| Wait for the tick to begin | | 0.8 | 2.3 | 0.18 | 0.87 | 1.00 | 0.13 | More work: a frame's ticks run in turn |
| Compute, replicate and sync | | 2.9 | 6.6 | 2.35 | 3.14 | 3.35 | 0.21 | More work |
| Send to the neighbor | | 0.0 | 3.9 | 0.06 | 0.17 | 1.47 | 1.30 | Not determined. Most neighbors share the sender's node |
| **Whole tick** | **1.5 / 2.6** | **3.8** | **9.5** | 2.64 | 4.01 | 4.37 | 0.36 | More work: the last five machines run 376 ticks/s, the others 127 on average |
| Command | 1.5 / 2.6 | 13.4 | 23.3 | 13.19 | 13.66 | 13.79 | 0.13 | No machine stands out |

A tick thus takes 2.6 times the limit, and 3.6 times at p99. The machine columns rank each node's median. They cover the 50 nodes that led a
region; [packing](packing.md) leaves the others idle. A command counts for its region's leader, of which 20 had any.

| Share of the time | First 90% of the leaders | Last 10% |
|---|---|---|
| Computing | 6.0% | 19.7% |
| Sending, with TLS | 1.2% | 3.9% |
| On disk: CPU, and blocked with no thread running | 0.4% and 1.2% | 1.5% and 3.3% |
| Waiting for a CPU | 0.2% | 0.3% |
| Asleep | 90.5% | 69.8% |
| With an uncommitted tick, which overlaps the rows above | 7.2% | 24.7% |

Machines therefore mostly wait for their next tick, and hardly for each other. The slowest 1% of the transfers spent 1.3, 6.5 and 3.2 ms in the three
phases, against 0.8, 2.9 and 0.1 for the fastest 90%. Three nodes sent 52% of them, and 17% of all.

| CPU steal | Tick, typical / p99, ms | Command, typical / p99, ms | Cores | Slowest 1% in the worst twentieth of the run |
|---|---|---|---|---|
| 1% | 3.8 / 9.5 | 13.4 / 23.3 | 4.9 | 22% |
| 3% | 4.2 / 12.0 | 14.0 / 26.7 | 5.0 | 85% |
| 19% | 5.9 / 32.0 | 17.0 / 47.3 | 6.2 | 84% |

With steal, the tail comes in bursts and is spread over the busy nodes, so it is the host's. These runs record a history and are sampled; a quieter host
without either needs [fewer cores](../docs/performance.md#zirconia). The [CPU floor](commit-path.md#roofline) of 68 µs per tick gives 0.5 cores, without commands.

## Beyond this size

One run each, on the same machine.

| Load | Achieved | Latency, typical / p99 | Time went to |
|---|---|---|---|
| `capacity.toml`: 23 million transfers/s on 24 nodes | 19.2 million, 83% of the ticks on time | 34 / 114 ms | The host: 38% steal and 8% idle. Each node computed on 0.58 cores, and its threads waited for 0.46 more |
| `crowded_region.toml`: 400,000 commands/s in one region | 139,000; **failed**, with 63,823 outcomes unknown and later commands unsent | 18 / 21 s | The busiest node, at 1.3 cores, while the host was 82% idle |
| `thousand_nodes.toml` without its fault: 32 million transfers/s | 6.1 million; **failed**: no command was sent in the window, no audit completed, and 28 groups failed over | 4.7 / 10.9 s | The host: no idle time, and 27% steal. Its start took 48 s. Every correctness field was zero |

## What stands in the way

Nothing was optimized for this table. Packing puts about six regions of 60 Hz on one node, and their ticks take 0.9 ms to start and 3.2 ms to commit, against
0.4 and 2.2 ms elsewhere. Spreading them would cost the CPU that packing saves. A command takes about half a frame (8.3 ms) longer than a tick, which fits its
wait for the next tick's record; that wait was not measured separately. One region's commands are limited by its leader, not by the host.

## Method

- **Limit.** The [`latency_floor`](../docs/benchmarks.md#several-hosts) probe, as four processes on this machine for 15 s: a timer, a synced write on two of three replicas, and one message.
- **Phases.** From `--history`: a tick's `scheduled_us` and `begin_us`, its `resolved` event, and the receiver's first `held` event with its sequence. Receivers that tick more slowly
  are omitted. The totals agree with the report's `border_latency_ms`. The start of the world took 1.8 to 2.8 s, and was not split by machine.
- **Shares.** CPU and its wait come from each thread's `/proc/PID/task/TID/schedstat`; blocked and asleep from repeated samples of its state. The CPU time is split by one
  profile of all nodes, `perf record -a -e cpu-clock -F 499 -g` for 3 s of the warm-up: 78.6% computing, 15.6% sending and 5.8% disk.
