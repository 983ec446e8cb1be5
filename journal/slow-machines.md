# Slow machines and heavy regions

This replaces the rules of [placement.md](placement.md#slow-nodes).

## Problem

Each node was judged alone, by its tick latency. Its fast regions were then copied to another set, a few per round, and not within 30 s of
another move. Two slow followers made a healthy leader look slow, and so did heavy physics.

## Decisions

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Measure | Also the lateness of a 47 ms timer and the median sync, which belong to the node itself | Tick latency alone cannot name the cause, and a node that only follows has none. |
| One slow node in a set | Its partners lead. A handover copies nothing, so it needs no limit | Replacing it copies about 100 regions per node. |
| Two slow nodes | One is replaced, which leaves the first case | Replacing both doubles the copies for the same quorum. |
| A common slowness | A sustained delay must exceed the median node's longest sample | The former limit of one tick period for the median turned avoidance off on noisy machines. |
| More hedging | None | With a slow follower, the existing hedge already keeps the p99 at its quiet value. |

## Measurements

The runs are those of [place-once.md](place-once.md#measurements), of which one old and two new ones were quiet. The figures are border p99 per second, in ms.

| Workload | Quiet | Old, until the fault ended after 15 s | New | Leader changes, new |
|---|---|---|---|---|
| `slow_machines.toml` | 10 | 31-44 | 31-41 for 5 s, then 9.3-11 | 68 |
| `slow_disks.toml` | 10 | 391-406 | 125-737 for 9 s, then 9.0-10 | 90 |
| `heavy_region.toml` | 10 | Up to 14,746 | 1,589 and 586 for 2 s, then 11-19, including that region's borders | 34 |

In the starved runs, both builds had hundreds of milliseconds before any fault. In the second old run, noisy but not collapsed, the
heavy region cost 108-253 ms. The heavy region caused 34 leader changes on real processes and one in the simulator.
The probable cause: once the region was
placed elsewhere, its load no longer excused the old leader, which then counted as slow. The excuse now lasts 5 s longer; real processes were not measured again.

## What failed

- The lateness of the node's existing timers. Inputs arrive first, so a busy node had under eight samples per second, and only slow nodes had any.
- A timer that restarted when it fired. After a periodic pause of 30 ms in 100, it locked onto the period and measured 6 ms. It now keeps a fixed grid.
- One threshold for heavy regions. With 5% noise, light regions shuttled between two nodes near 0.5 cores. A node above 0.375 now gets none.
- The same peak rule for ticks as for timers. With pauses of up to 200 ms on all machines, a commit meets two of them, and each of three simulated runs
  evacuated a healthy node. With twice the peak, one run changed no leader. The other two had failovers, and were not examined for evacuations.
