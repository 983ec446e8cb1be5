# Runs on separate machines

The machines were virtual, with a tunnelled network, a round trip of about 3 ms and processors that differed
by up to a factor of two. Each figure is one run, and every correctness field was zero.

| Workload | Machines | Commit | Border p99 without faults | Faults |
|---|---|---|---|---|
| `three_failures.toml` | 12 x 1 core | `558e81b` | 12.2 and 16.6 ms | Real power loss, partition and destroyed machine: pauses of 555, 374 and 596 ms; catch-up 1.03 s |
| `zirconia.toml` | 200 x 1 core | `efd4cbc` | 47 and 43 ms | The same: 428, 982 and 949 ms; catch-up 2.26 s |
| `zirconia.toml`, `frame_poll_interval_ms = 0` | 200 x 1 core | `419c67e` | 40 ms | None |
| `thousand_nodes.toml` | 125 x 6 cores | `3ed6c84` | 15.7 ms | Injected machine loss: 664 ms |
| The same, `frame_poll_interval_ms = 8`: 61.2 cores instead of 63.9 | 125 x 6 cores | `65bf3c9` | 19.6 ms | 406 ms |
| The same, polling only while commits are fast (the default) | 125 x 6 cores | `f875fbf` | 16.6, 16.0 and 15.2 ms | 384-421 ms; the reports were lost, and only these figures and 31.8 million transfers/s remain |

## The tail on 200 one-core machines

The p99 alternated between about 15 and 60 ms from one second to the next. The history splits each sample
into three stages, and `latency_floor` does only the unavoidable steps on the same machines. All rows ran
`zirconia.toml` for 16 or 20 s with `frame_poll_interval_ms = 0`.

| Network of 201 machines, at `11b54f2` | p99, ms | Above 16.7 ms | p99 of tick start, commit, frame |
|---|---|---|---|
| Unchanged, with a profiler for 6 s | 35.1 | 3.6% | 6.3, 20.2, 14.5 |
| Players at idle priority, no zero-filling | 28.3 | 2.5% | 3.6, 20.2, 7.7 |
| Almost no commands, no zero-filling, profiler | 25.0 | 2.2% | 2.7, 18.9, 6.4 |
| The same with both followers eager, no profiler | 20.8 | 1.6% | 2.1, 14.8, 5.2 |
| `latency_floor` | 13.9 | 0.7% | |

Folded with a period of 2 s, one 100 ms interval has 22-37% slow samples (8% for the probe), and most others
under 1%. Two properties of the machines combine there:

- The tunnel process takes 19 ms of the only core every 2 s, on all machines at once, even when idle.
- A busy machine stops for 8-35 ms, and these stops end on a 100 ms grid. That is the pattern of a CPU quota
  on the virtual machine, which the burst exhausts. The busiest machine was 21% idle; the tunnel took 19%, the
  players' client 20%, the HTTP server 12%, the rest of the node 15% and kernel workers 10%.

Even without commands the target was out of reach. With more than 256 machines, the provider opens tunnels only between
machines that communicate, and the burst disappears. The same 200 servers, beside 56 hosts for players:

| Network of 257 machines, at `1e8186e` | p99, ms | Above 16.7 ms | p99 of tick start, commit, frame |
|---|---|---|---|
| Players on their own hosts | 9.9 | 0.04% | 1.6, 7.9, 3.1 |
| Players on the servers, at nice 10 | 11.1 | 0.12% | 1.6, 8.9, 3.6 |
| Own hosts, no zero-filling | 12.9 | 0.24% | 1.8, 10.6, 3.8 |
| Own hosts, both followers eager | 11.0 | 0.18% | 1.6, 8.1, 3.9 |
| `latency_floor` | 7.9 | 0.06% | |

Two guesses from the first table were thus wrong: zero-filling and the lazy follower both help, and stay. The lower
priority of the players and the [cheaper handshake](placement.md) were not measured separately. With them and a
cheaper tick, the network of 201 machines gave 23.5 ms at `1b73b02`.

## Default settings on 200 one-core machines

All runs used `0aa3de1` on one network of 260 machines: 200 servers, a 4-core host 0, 56 hosts for players and three
spares. The rows are in the order of the runs, and none is omitted.

| Seed | Players on | Load, s | Million transfers/s | Cores | Ticks on time | Border p99, ms | Command p99, ms |
|---|---|---|---|---|---|---|---|
| 4101 | Servers | 30 | 3.165 | 8.85 | 99.98% | 13.3 | 41 |
| 4102 | Servers | 30 | 3.161 | 9.23 | 99.89% | 15.8 | 49 |
| 4103 | Servers | 30 | 3.150 | 9.18 | 99.64% | **22.9** | 58 |
| 4201 | Servers | 14, then faults | 3.160 | 9.54 | 99.85% | 16.3 | 51 |
| 4104 | Own hosts | 30 | 3.153 | 9.32 | 99.73% | **19.0** | 42 |
| 4105 | Own hosts | 30 | 3.159 | 9.37 | 99.84% | **17.8** | 42 |
| 4106 | Own hosts | 30 | 3.164 | 9.46 | 99.95% | 14.8 | 39 |
| 4202 | Own hosts | 14, then faults | 3.165 | 9.50 | 99.98% | 14.3 | 40 |
| 4301 | Servers | 20 | 3.163 | 9.33 | 99.89% | **16.72** | 52 |
| 4302 | Servers | 20 | 3.165 | 9.24 | 99.97% | 13.7 | 45 |
| 4303 | Servers | 20 | 3.165 | 9.24 | 99.97% | 14.5 | 66 |
| 4203 | Servers | 14, then faults | 3.163 | 9.53 | 99.92% | 14.8 | 62 |

Eight of twelve runs met 16.7 ms, with a median of 15.3 ms and a p50 of 5.0-5.4 ms. That is worse than the 9.9-11.1 ms
above, although `latency_floor` was the same: 7.5 ms. There were three guesses:

| Guess | Test | Result |
|---|---|---|
| The players overload their servers | Seeds 4104-4106 | Wrong: no better on their own hosts. |
| Frame polling | Seeds 4301-4303, each followed by a run with `frame_poll_interval_ms = 0`: 15.0, 13.4 and 12.3 ms | At most 0.3-2.2 ms, which is less than the drift between runs. Polling saved no CPU here: 9.24-9.33 cores against 9.14-9.26. |
| A few machines lose their core | Commits per node from the history, and `vmstat` during the same six runs | In seed 4301, four leaders had 67% of the commits above 13 ms. Three of them had the highest steal times of all machines, 9-14% on average and 37-42% in their worst second, against a median of 0.8%. The fourth was the busiest machine, at 51%. |

A tick on those machines already starts 10-14 ms late at p99, before the runtime does anything. The slow machines changed
within minutes, and the p99 followed time rather than the seed. The earlier network was another set of machines and
another commit, so a regression between `1e8186e` and `0aa3de1` is not excluded.

Two remedies were considered; the second was [built later](#with-moves-off-slow-nodes):

- Hedging earlier than after 10 ms helps only a healthy leader with a slow eager follower. Those leaders had 6% of the
  slow commits of seed 4301, and eager followers gained nothing above.
- Moving leaders off a machine with late ticks would help, but tick load does not show steal time, so the directory
  needs another measure. The drift between runs is as large as the possible gain, so it takes many runs to evaluate.

The faults were real: a power loss of 5 s at a 60 Hz leader, a partition of 30 s, and a destroyed 60 Hz leader.

| Seed | Isolated nodes | Power loss: pause, catch-up | Partition | Destroyed machine | Three replicas again, s |
|---|---|---|---|---|---|
| 4201 | 40-79 | 389, 14 ms | 174, 599 ms | 407, 411 ms | 11.3 |
| 4202 | 62-102 | 376, 16 ms | 687, 1,658 ms | 406, 410 ms | 10.7 |
| 4203 | 62-102 | 370, 9 ms | 369, 965 ms | 398, 402 ms | 10.5 |

The first partition was too easy, because it separated no 60 Hz leader from its followers. The second range does so on
both ends. Catch-up counts from the first machine that saw the heal; the last saw it 0.2-0.6 s later. The pause of
687 ms followed the heal, without a leader change; its cause was not determined.

A failed machine loses the observations that it has not uploaded, up to 1.3 s of them. `time_series` and
`leader_change_pause_ms` therefore show pauses of up to 1.4 s that begin before the fault; `faults[]` counts from the
observed fault. With players on the servers, the checker skipped the 9,500 accounts of the two failed machines; seed 4202
checked all 40,000.

## With moves off slow nodes

Two changes followed: the directory [moves fast regions off slow nodes](placement.md#slow-nodes), and
[frame polling](wake-ups.md#polling-frames) stays off across a network. The guess that polling was already off, and cost
little, had been wrong. Each network had 257 machines: 200 servers, a 4-core host 0 and 56 spares. The load lasted 30 s, with
the players on the servers unless stated. The rows are in the order of the runs, and none is omitted.

| Network | Commit | Seed | Cores | Ticks on time | Border p99, ms | p999 | Command p99, ms | 60 Hz regions moved |
|---|---|---|---|---|---|---|---|---|
| A | `5d8ef97` | 5101 | 8.72 | 99.98% | 10.2 | 18.3 | 35 | 25 |
| A | `8ce98e4` (before) | 5101 | 8.80 | 99.99% | 12.5 | 18.8 | 33 | 0 |
| A | `5d8ef97` | 5102 | 9.05 | 99.99% | 11.4 | 18.1 | 37 | 14 |
| A | `8ce98e4` (before) | 5102 | 8.98 | 99.99% | 12.7 | 21.0 | 38 | 0 |
| B | `aba8907` | 5201 | 8.35 | 99.99% | 10.8 | 22.6 | 35 | 12 |
| B | `8ce98e4` (before) | 5201 | 8.54 | 99.98% | 13.4 | 25.4 | 36 | 0 |
| B | `aba8907` | 5202 | 8.54 | 99.97% | 11.3 | 19.8 | 34 | 20 |
| B | `aba8907`; 14 s, then faults | 5301 | 8.79 | 99.99% | 10.8 | 17.0 | 35 | 12 |

Every run carried 3.16 million transfers/s. A run with the players on the spares never started, because the spares had
given up waiting for host 0.

The gain is 1.3-2.6 ms in each pair. Most of it is probably polling: the 99th percentile from commit to arrival fell from 6.7-7.3
to 3.3-3.9 ms, and that of a commit only from 8.8-9.0 to 7.8-9.0 ms. **These networks were quieter than the one above**: the old
build met the target too, so they do not show that the moves rescue a run like seed 4103. They do show the mechanism. In seed
5101, one leader stayed at a 95th percentile of 9-13 ms under the old build and had a fifth of the samples above 14 ms. The
new build moved such leaders' regions to nodes with 4-6 ms. The moves paused their regions for 13-18 ms at the median, and
for at most 45, 42, 41 and 74 ms in the four runs without faults. The [shorter handover](handover.md) was measured on 31 machines.

In seed 5301, the power loss and the destroyed machine each hit a leader of three 60 Hz regions:

| Fault | Pause, ms | Catch-up, ms | Border p99 of unaffected regions, ms |
|---|---|---|---|
| Power loss | 370 | 9 | 10.0 |
| Partition of nodes 62-102 for 30 s | 526 | 561 | 10.8 |
| Destroyed machine; three replicas again after 11.0 s | 927 | 1,011 | **564** |

The destroyed machine's regions had a new leader after 0.45 s. At the same time the whole network stalled for about 2 s,
and regions of six unrelated nodes failed over. The probable cause is the test setup: 256 machines remained, at which size
the provider opens tunnels between all of them. The earlier network had three more spares. Border p99 stayed at 12-35 ms
per second for the last 13 s. The directory moved about 45 fast regions meanwhile, and pauses reached 133 ms. Whether
those moves helped or hurt is unknown. No node led more than five 60 Hz regions.

## Errors of the measurement

| Symptom | Cause | Change |
|---|---|---|
| Pauses of 982 and 949 ms, catch-up of 2.26 s | They counted from the planned times, and the injection was late. | The hosts observe each outage with UDP echoes. |
| Catch-up of 32 ms | The first version took the latest observed end. One pair of hosts saw it 10 s after the others, in a cluster where one machine had faulty tunnels. That run also dated the start 3.5 s early, and so reported a pause of 1,240 ms for a failover of about 500 ms. | The earliest end counts. A heal takes about 0.2 s to reach all machines, which the catch-up now includes. |
| One of 800,000 carries took 11 s | The guess was a 0.1 Hz tick. In virtual time with a 10 ms round trip, 1 of 8 seeds showed 15 s. A failover had committed the arrival, which causes no event, so the report took the player's next arrival there. | An arrival must precede the next departure. Otherwise the new leader's start counts. |
| Pause of 30 s in a simulated partition | In a smaller reproduction the region kept committing. Its isolated old leader resumed after a failed handover, and the report took that for the newest leadership. | Acquisitions in a superseded term are ignored. |
| Pause of 51 ms after a silent machine loss | The fault was injected seconds late, outside the interval that the report attributed to it. Host 0, which resolves the target, was saving the history of 1,000 nodes. | A late fault counts from its injection. |

## Balancing during a heal

After a 300 s partition, balancing moved regions onto the returning nodes in the very second of the heal. It now
waits 5 s. This moves the snapshots away from the catch-up and saves no bytes. One run each, on a loaded host:

| Network traffic, MB | 30 s partition | 300 s partition |
|---|---|---|
| Second of the heal, before the change | 8.0 | 16.6 |
| Second of the heal, after it | 8.1 | 7.5 |
| First 60 s, after it | 462 | 454 |

## Release 0.2.0

The machines were much noisier than above: the median one lost 5-16% of its time to CPU steal, and the worst 27-60%. Each row is one run.
The 200 nodes ran on 25 machines unless stated.

| Build and run | Cores | Syncs/s | Border p50, p99, ms | Command p99, ms | Unplanned failovers |
|---|---|---|---|---|---|
| `256d7e3`, first network | 7.10 | 9,741 | 4.4, 18.7 | 38 | |
| Packing without the frame phase, three runs | 3.16-3.62 | 2,058-2,777 | 5.0-5.5, 15.9-20.3 | 31-57 | 0 |
| `10808ec`, with the frame phase | 3.77 | 2,988 | 5.8, 17.8 | 39 | 0 |
| `256d7e3`, second network | 8.06 | 9,548 | 4.1, 24.8 | 50 | |
| About `c8505d0` | 4.16 | 2,447 | 6.0, 21.1 | 43 | 0 |
| The same for 10 minutes, on 8 machines | 4.01 | 2,446 | 6.3, 23.0 | 42 | 28 |

- The CPU ratio is 0.52, against 0.44 on one host. No run shows a gain of the frame phase across a network, and it seems to add 1 ms
  to the median. That needs alternating runs on the same machines.
- The 28 failovers equal the slow regions of one node; their cause was not determined. The largest node grew from 141 to 250 MiB and had
  not levelled off. Accepted transfers averaged 2.93 million/s, probably because ore cells drain.

Real faults, on the second network. The 200-node run had no carries, because an account in transit across a partition cannot answer.

| Fault | Longest pause, ms | Slowest command, ms |
|---|---|---|
| A silent machine with six fast regions | 136 | 183 |
| Another, 20 s later, with ten | 370 | 436 |
| 9 of 23 machines partitioned for 15 s | 358 | 1,011 |
| A one-way partition for 5 s, which caused no failover | 92 | 126 |
| Three nodes: a silent machine | 141 | |
| A power loss of another 2 s later, which returned after 1.3 s | 1,915 | 2,026 |

The second loss probably met timeouts that steal had lengthened. An earlier run with carries was exact too, but its faults came 24 s late, so
its per-fault figures are void. It showed a pause of 4.4 s in seven slow regions, which may be lost observations of the destroyed host.

`thousand_nodes.toml` on 125 machines, with an injected machine loss:

| Build, cores per machine | Million transfers/s | Cores | Border p99, ms | Command p99, ms | Unplanned failovers | Result |
|---|---|---|---|---|---|---|
| `10808ec`, 2 | 30.7 | 39.1 | 225 | 558 | 245 | Exact |
| `d613edc`, 4 | 31.3 | 41.2 | 54 | 376 | 44 | Unchecked: [moves](packing.md) broke the final export |
| `eccdb35`, 4 | 31.3 | 43.5 | 53 | 208 | 93 | Exact; at most 82 connections per node after warm-up |

`256d7e3` was not run on these machines, so the share of the latency that steal causes is unknown.
