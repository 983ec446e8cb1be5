# The measured cost of commands, and paced repairs

## Problem

At full size, placement priced a command at 5 µs, while the hottest leaders spent a whole core on 13,000 per second. They stayed packed, were judged slow,
and lost all their regions: 1,303 leader changes in a run without a fault, ten per second until long after the load had ended.

## Decisions

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Measure | The time in the node's lock, times 1.5, the ratio of CPU time to it at full size (10.5 to 6.9% and 57 to 39%) | A process's CPU time includes the game's own threads. Timing each command misses its lookups and deliveries |
| Room for a burst | Commands count twice towards a heavy region | Doubling them in balancing too would spread most packed nodes, and packing half as densely was worse |
| A burst | The loads from before it apply for up to 10 s, and no node becomes slow | A move takes effect after a burst of 5 s has ended, and costs CPU during it |
| One late node on a healthy machine | It is slow after 7 s instead of 2 | At full size, single nodes had syncs of 20-35 ms, probably during their own snapshots |
| Machines | Their load, followers included, chooses among targets. The former choice was the idle node with the lowest ID | Moves for a machine's sake alone were not built (N1221) |
| A new leader of the directory | Every replica remembers the last minute's changes, and the leader charges them to its budgets | Storing the budgets changes the directory's format, for a value that matters for a minute |

## Measurements

`hot_regions.toml`, 20,000 commands/s, one run each on six cores of a host with a load average of 65 to 110. Other changes lie between the first two builds, so only the moves are comparable.

| Build | Leader changes | Of those, after the first 10 s | Command p99, ms | Cores |
|---|---|---|---|---|
| Before | 0 | 0 | 25.0 | 3.0 |
| First version, two runs | 11, 17 | 8, 6 or more | 21.1, 22.0 | 2.9, 4.0 |
| With the corrections below | 5 | 1 | 21.8 | 3.1 |

A command cost 43-50 µs on a packed node, and 45-95 µs in a region that was alone. The first moves were planned in the first second with commands. This host cannot
saturate a leader with that workload, so the gain at full size is not shown here. The changes were not measured one by one.

## What failed

- Rates by the time of the directory's round. The reports' phase made a constant 24,000 per second vary from 16,000 to 34,000, which looked like bursts. They now use the report's time.
- The smoothed busy time divided by the present commands. After a region had left, its former node seemed to take 113 µs instead of 56, and gave more away. Both are now smoothed per node.
- A target without any load. Each warm region opened a replica set, and packing merged them 30 s later. A node that already follows a fast region is now preferred.
- An evacuation budget of 128. The two slow machines of `slow_disks.toml` need about 160 changes, and the last waited for over 10 s. It is 256 now.

## The loss of a zone

All repairs were planned in one round. The lost leaders' regions stayed on the survivors, which then overflowed, so packing copied them again.
Repairs now go by whole replica sets, the busiest first, and the substitute leads what the survivors have no room for.

`zone_loss.toml` with 192 nodes on 12 machines, 3,600 regions of 2,048 cells and 10,000 commands/s; the same six cores, one run each:

| | Before | After |
|---|---|---|
| Command p99 in the worst second of the repairs, ms | 1,278 | 213 |
| Seconds of the repairs above 300 ms | 4 | 0 |
| Three replicas after, s | 15.8 | 21.5 |
| Moves for packing and slow nodes after the loss | Over 160 | 0 |
| Command p99 of the run, ms | 728 | 312 |

Both runs also have a p99 of 600-1,000 ms in the second that begins 5 s after the loss, when every group demotes its lost voter (N1220). Spreading that would
change the documented time after which a restart is safe. The elections themselves are unchanged: the lost leaders' regions stay where those put them until their repair.
