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
