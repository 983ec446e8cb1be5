# Packing

## Problem

Three nodes carried Zirconia's border traffic on 0.7 cores, and 200 nodes needed 6 to 12. Balancing by region count gave
every node three regions, so 120 fast regions woke over 60 nodes in every frame, and each of them synced for one to three records.

## Design

`control/placement/packing.rs` gives each node a capacity in five resources, and has two kinds of plan. One relieves a node that
overflows. The other empties replica sets, but only if the rest could take 1.1 times the demand. Neither can undo the other.

- The unit is the replica set, not the node. A follower of a fast region wakes and syncs in every frame too, so emptying single
  nodes saves little.
- Slow regions join the sets of fast ones, where their records share a sync.
- If over 20% of the regions must move, all regions are tiled again. Over half of the fast borders then lie inside one node. Clusters that
  move across the map erode that to 36-47%, for 6-26 moves per step of 21 regions.

## Measurements

`zirconia.toml`, 35 s of warm-up and 15 s of load, on one contended 32-vCPU host, one run each. The second build also has
overdrawn cells and the quiet failure detector.

| Build | Cores | Syncs/s | Messages/s | Border p99, ms | Largest node, MiB |
|---|---|---|---|---|---|
| `256d7e3` | 11.65 | 9,628 | 31,857 | 37.5 | 78 |
| Six fast regions per node | 6.12 | 3,575 | 11,904 | 26.7 | 134 |

## What failed

- One limit of 32 for all regions of a node. Slow regions filled it, so a region that became fast found no room, opened a new
  replica set, and caused another to be emptied: 111 moves for one step of a cluster.
- Separate limits, but a node had to be within all of them to take a region. A region that slowed down blocked its node for fast
  ones: 118 moves. A node now needs room only in the resources that the region takes.
- Packing beside the unchanged rule for slow nodes, on 25 machines with up to 20% CPU steal. Ninety snapshots at once delayed their
  target, which then counted as slow. Its regions went to the idlest sets, and their cooldown blocked packing: 53 evacuations in
  70 s and 6.8 cores in the worst of four runs, against 7.1 for `256d7e3`. Moves are now staggered, no node becomes slow during them,
  and an evacuated region goes to a packed node with room. One run then had 5 evacuations and 3.6 cores, and the p99 pause of a
  move fell from 146-176 to 51 ms. The changes were not measured separately.
- Packing regardless of the cluster's state, with 1,000 nodes on 125 saturated two-core machines. Each new leader of the directory
  packed again, with up to 1,477 moves, and steal inflated tick costs until hundreds of regions overflowed. Sets are now emptied only in
  a settled cluster, and relief shares the limit of balancing.
- Emptying every set with a slow node. With 10-50% steal on a tenth of 125 machines, that retiled 2,111 and then 4,337 regions within a
  minute. Such sets now stay, and slow regions move only if there are twice the necessary sets. In the same run the final export
  outlasted the 30 s for which balancing waits, so that time now grows with the world.

The default has since become twelve fast regions per node; see [idle groups](idle-groups.md#zirconia).
