# Border fluxes between fast and slow regions

## Problem

A 60 Hz region ticks 600 times per tick of a 0.1 Hz neighbor. At a diffusivity of 0.2/s, a sender that reads only the stale
halo moves 600 x 0.2 / 60 = 2 times the difference into the neighbor's border cell before that cell responds.

## Options

| Option | Result |
|---|---|
| One side computes the flux in both directions | Not built: a region can debit only its own cells, so inflow would need a request and a reply |
| Each side computes its own outflow against the halo | Not built: overshoots by up to the factor above |
| The same against the halo plus its later sends | Enough along an edge. A corner cell has two senders, and each would fill the whole difference |
| The planet counts later sends once per border face of the receiving cell | Correct, but only for the planet: a host that followed the manual reached 18,986 between neighbors at 10,000 |
| A new function beside `get_halo` | Not built: existing hosts would keep overshooting |
| The publisher sends each cell's ratio of all pairs to this link's pairs, and `get_halo` scales the later sends by it | Chosen. It needs no knowledge of the grid, and costs a few bytes per halo |

With the chosen rule, two 4 x 4 regions at 60 and 0.1 Hz stay within their initial heat range of 2,000,000 to 4,000,000
units. After 1,500 s every heat and water cell is within 10 units of the same area run as one region
(`crates/zinc-flux-planet/tests/physics.rs`).

## Costs

- A border exchanges once per tick while the interior takes substeps, so it conducts less below 1 Hz. Only the transient
  differs.
- Sources and sinks cannot be deferred, and the climate touches every cell. It therefore runs every 2 s, not in each of
  120 ticks.

## A wrong guess

The first downhill test asserted that the sea gains water, on a 3 x 3 world. It failed at three thresholds before the cell
values showed that this seed has no sea at that size. The physics was right; the test now uses the default 10 x 6 grid.
