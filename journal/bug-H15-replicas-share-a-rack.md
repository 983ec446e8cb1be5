# H15: two replicas stay in one rack

**Found by** an independent model tester of operations.

## Symptom

After a drain or an outage of a rack's only node, 11 of 14 groups kept two replicas in one rack (`racks_not_restored_after_drain.py`).
`region move 0 3` chose a follower in the new leader's rack (`region_move_ignores_racks.py`).

## Cause

Only a set with an evacuating node was ever repaired, and a move completed its set by machine alone.

## Fix

`Topology::extend_across_racks` is the one rule. `plan_rack_repairs` moves a settled group whenever that gains a rack, within the
limit on concurrent moves, and registry shards follow the regions' sets. A move takes omitted followers from unused racks first.
Packing forms no set in fewer racks than are available, because the repair would dissolve it again.

A pinned region is not repaired, and nodes that the operator names may share a rack.

## Test

The three tests of `healing::racks` failed before the fix. Two also assert that placement then stops changing, one of them in a packed world.

## Cost

The return of a rack causes one snapshot transfer per affected group. If a rack has one node, that node gets a replica of every group, as after `init`.
