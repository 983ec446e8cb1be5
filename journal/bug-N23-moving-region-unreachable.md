# N23: a region that moves to three other nodes is unreachable meanwhile

**Found by** a model developer, during earlier work on routing. We reproduced it in the cluster harness.

## Symptom

A region served, but a node without a route to it timed out until its move had progressed. If the new nodes were unreachable, that lasted.

## Cause

A route begins with the placement, which names the target of a move as soon as the directory has committed it. None of those nodes has a replica yet.

## Fix

A placement that replaces more than one node records the previous nodes in a new page of the view, until the leader reports the new
set. Routes and the restart check use both. It also covers registry shards and the directory. The old log entry keeps its effect, as
`Format2SetPlacements`. Asking the directory for the route would have needed no stored state, but routes must work without it.

Three replacements of one node each, of which none progresses, are still not recorded.

## Test

`healing::moves::a_region_is_reachable_while_its_move_to_three_other_nodes_stalls` failed before the fix.

## Cost

Format 3 gains a page of the view, a field of the directory's snapshot and two log entries. Each such move changes that page twice, which every node stores. 
In `zirconia.toml`, all fixes up to `78daa01` together took 3.19 (3.16-3.59) cores against 2.83 (2.54-3.51) at `5a29039`, in three alternating runs.
