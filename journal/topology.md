# Topology changes

## Problem

Regions and borders were fixed at creation. A game that opens dungeons needs to add and remove them within a second, without
a missed tick elsewhere, and without a moment at which an audit or a backup is invalid.

## Options

| Question | Rejected | Why not | Chosen |
|---|---|---|---|
| Who drives a change | The client, with an abort | A lost client leaves half a change, and each phase needs an inverse | The directory stores the whole change, and commits each phase |
| Cuts during a change | Postpone them | One unreachable neighbor would stop all audits and backups | Each step carries the latest marker, so a cut that has a step has all that it depends on |
| A leader's links | Rebuild the leader | Neighbors would miss ticks | The step edits the links between two ticks |
| A removed link | Keep a vacant slot | A hub's state grows with every dungeon | Its totals join two sums per quantity, and later link IDs move down |
| Old frames of a removed border | Forbid a second border between the pair | Doors could not come back | A frame names the version that added its border |
| A region in transit to its heir | A third kind of escrow | A new term in every audit and export | The region is sealed first. A cut drops its report if the heir's includes it |
| Retries at a removed region | Merge its keys into the heir's | One key can occur in both, and a new key would execute on other cells | The heir keeps them apart, and only answers |

The cost is that an addition is one log entry of the directory, so it is limited to 32 MiB, and that a change cannot be cancelled.

A split or a merge can be a new list of phases: a merge is a removal whose merge payload has another cell mapping, followed by an
addition of borders.

## What failed

- An abandoned attempt to create a region left a replica group that took over its node's route to the real one (5 of 400
  seeds). Each attempt now starts 1,024 terms above the previous one, and a node deletes groups below the view's first term.
- Creating a region only on nodes that the directory judged usable left groups of one or two voters, which a later loss of a
  machine blocked (2 of 1,200 seeds).

## Coverage

In 1,200 seeds, 2,436 regions were removed, 1,380 cuts fell inside a change, and heirs refused 682 commands. The added regions
of random schedules border only each other; `crates/zinc-flux-cluster/tests/cluster/topology.rs` changes the original ones.

## Measurements

A script sent `POST /v1/topology/changes` to a debug build of `zinc-flux up`, on a shared machine with a load average of 36 to
116. Each cycle adds a 60 Hz region with one border to a 60 Hz region, and removes it into that region.

| Run | Add: median, maximum | Remove: median, maximum |
|---|---|---|
| 3 nodes, 60 regions; 10,000 cycles of 256 cells, six at a time | 90 to 129 ms, 799 ms | 23 to 47 ms, 484 ms |
| 5 nodes, 600 regions; 200 cycles of 256 cells | 113 to 134 ms, 533 ms | 28 to 39 ms, 185 ms |
| The same; 20 cycles of 65,536 cells in three quantities | 265 ms, 363 ms | 64 ms, 115 ms |

- From the 3,000th to the 10,000th cycle, the nodes' resident memory went from 90, 71 and 72 MiB to 89, 73 and 73 MiB.
- The heirs missed 0 to 11 ticks per 1,000 cycles, which took 19 to 31 s, and a region without changes missed 2 to 14. The machine
  was too loaded to attribute these. In virtual time, no tick is missed.
- With 16 SIGKILLs in 60 s, all 1,814 cycles completed. The source total was exact, and every imported account was at its heir.
