# Place once

## Problem

A new world was placed in blocks and then packed. At 1,000 nodes that changed a leader 7,800 times for 6,000 regions, in the same
minute in which every player created an account.

## Decisions

| Question | Chosen | Not chosen, and why |
|---|---|---|
| When to pack | At creation, from the definition's tick rates and sizes, with 4 ns per value as the tick cost | Packing later but slowly still moves every region. The cost: heavy physics starts packed and must be spread. |
| Later packing | After 30 s of surplus, in batches of a tenth of the regions, within a budget of a fifth per minute | Tiling the whole world again had more compact tiles, but no bound. It is deleted, so a world with `initial_leaders` ends on up to 16 sets instead of 7. |
| The benchmark's `row_major_blocks` | Requests the placement of `init` | Naming each leader, as before, would measure a path that `init` never takes. |

Tiling now keeps its candidates in a heap. Placing 20,000 regions on 1,000 nodes takes 55-64 ms under the directory leader's lock,
once (opt-level 1, a loaded host).

## Measurements

`196a039` against `7170388`, alternately, on real processes with logs in memory. Five workloads ran side by side, each on six cores of one
32-core host. In three of the six runs that host withheld 519-765 s of CPU, so only one old and two new runs are quiet.

| Run | CPU withheld, s | `launch.toml`: leader changes, failovers | Border and command p99, ms | Steady from | `zirconia.toml` after 35 s: cores, border and command p99 |
|---|---|---|---|---|---|
| Old 1 | 765 | 1,267, 854 | Collapsed | Never | Collapsed |
| New 1 | 762 | 259, 22 | 815, 2,415; escrow had not drained | Never | 4.05, 825, 3,017 |
| Old 2 | 519 | 758, 912 | Collapsed | Never | 4.04, 67, 225 |
| New 2 | 22 | 0, 0 | 9.6, 33.5 | 9 s | 2.91, 10.0, 22.7 |
| Old 3 | 10 | 583, 14 | 77, 507 | 31 s | 3.03, 10.4, 22.8 |
| New 3 | 2 | 0, 0 | 9.4, 32.8 | 9 s | 2.61, 9.8, 21.9 |

On the starved host, the new build exceeded one move per five regions; which rule caused those moves was not examined. The launch
of 1,000 nodes was not repeated. The budget was not measured by itself: a quiet launch never uses it.
