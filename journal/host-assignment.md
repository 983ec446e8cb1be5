# Assigning regions to remote hosts, and what they cost

## Problem

Something must choose each region's host and its standby, for 1,000 hosts and 20,000 regions, and a takeover must not need the directory.
[Placement](../docs/placement.md#remote-hosts) has the rules. This file has the options, and the first runs on real processes.

## Where the assignment lives

| Option | Verdict |
|---|---|
| In the directory's log and view | Every start and exit of a game server would be a commit, and a page that each node stores |
| A volatile table, copied to every storage node with the answers to its reports | Designed, not built. It needs a versioned delta protocol, a forwarded list of hosts, and a rule against stale copies |
| **Ranks that the directory's leader sends to the hosts, which repeat them as offers** | Chosen. Each host has a session with every storage node anyway, so the leader sees an exit at once, and its successor reads the offers |

Loads and holders already arrive in `RegionStatus`, so hosts send no reports. Above 1,024 regions a round runs without the node's lock.
A standby is the best of 16 hosts that are taken in turn, so its choice does not grow with the fleet. The planner's tests, one of which assigns 20,000 regions to 1,000 hosts, take 0.05 s together.
On real processes, 250 hosts started 20,000 idle regions in 24 s, and the 83 regions of a killed one moved in 43 ms.

The same planner gives the storage nodes of a new world equal shares of the fast and of the slow regions.

**Packing first ignored the load.** Its test then moved seven heavy regions for noise of 10%. Only a host below a third of both limits is now emptied.

## Where the time goes

`remote_zirconia.toml` and `zirconia.toml` ran for 8+8 s on six cores and a RAM disk, while builds loaded the host's other cores. This is the first
run of each, before the changes below. The limit adds the measured loopback round trips and a sync. It omits the trips between host and storage.

| Phase, ms | Limit, typical / p99 | Remote: typical | Slowest 1% | Half of the machines / 90% / last | Embedded: typical | Slowest 1% |
|---|---|---|---|---|---|---|
| Wait for the tick to begin | | 0.58 | 3.66 | 0.47 / 0.70 / 0.73 | 0.67 | 2.69 |
| Compute, replicate and sync | 0.17 / 0.24 | 2.78 | 13.76 | 2.46 / 3.39 / 3.41 | 1.81 | 5.02 |
| Send to the neighbor | 0.09 / 0.12 | 0.00 | 1.93 | 0.00 | 0.00 | 4.32 |
| Whole tick | 0.26 / 0.36 | 3.54 | 14.85 | 3.12 / 4.08 / 4.22 | 2.70 | 8.32 |
| Command | 0.34 / 0.48 | 7.52 | 21.50 | 7.20 / 8.13 / 8.13 | 7.13 | 18.56 |

| Thread time per second of a busy process | Remote host | Embedded node |
|---|---|---|
| Computing, with TLS | 6.4% | 9.4% |
| In the kernel | 1.1% | 1.9% |
| On disk | | 0.3% |
| Waiting for a CPU | 10.7% | 5.0% |
| Asleep | 81.8% | 83.4% |

The last hosts are last because they tick twelve fast regions instead of eight. The tail looks like waiting for a CPU: remote mode filled 80% of the six cores,
and in 5 s of samples the storage threads ran for 6 ms or more without a break only five times. No run has had idle cores to confirm that.

## Changes

| Change | Before | After |
|---|---|---|
| **A closed session shuts its socket down once.** Each repetition raised a socket event, so every host spun from 5 s after a storage node went silent | A zone's loss stopped the world for 7 s, and nearly every lease moved | The longest pause is 0.65 s |
| **Storage reads busy command streams every 4 ms.** It had read them at once, and each read woke the hosts. Commands had cost 1.8 cores, and 0.4 when embedded | 4.40 cores and 26,600 packets/s | 3.45 and 21,900. With 2 ms: 3.91 and 23,400. Single runs |
| **Pings are spread over 2 s.** Each node had pinged all 200 hosts at once, every second | 21,900 packets/s | 19,000; no gain in cores or latency above the noise |
| **Planned moves start 12 ms apart** per storage node, and closer as their delay approaches 1.7 s | A quarter's regions paused for 36-95 ms at the median, and 92-330 at most | 4-10 ms, and 40-49 in three quarters and 236 in the last |

Fixed reads add about 2 ms to the median command. Holding each host's writes until just before its tick or midpoint would not, but needs the
round trip and the host's phase. By a count of packets it would save no more, so it was not built.

## What stands in the way

Remote mode still sends 2.5 times the packets of the embedded one, and each wakes a thread. The storage profile is flat: system calls take 24%, applying records 12%,
and validation 7%. The next steps would be to let `Committed` wait for another message, and to let a host poll its sockets at the start of a frame.

Standbys are spread, so a drain or a failure scatters fast regions over hosts that each wake in every frame, until packing gathers them. In runs whose six cores
other processes had saturated, the pauses of a fleet's replacement therefore grew from quarter to quarter, to seconds.
