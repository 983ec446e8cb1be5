# N126: partitions paused healthy regions

**Found by** an independent model tester of the fix of K22, which caused it.

**How it showed.** Three nodes were cut off in turn for under a second each. Regions paused 18 times in 40 s, although no process stopped
(`n126_partitions_pause_healthy_region.py`).

**Cause.** A successor counted each leader that vanished during its probation as crashed. The retraction of an isolated leader arrives late or never.

**Fix.** That score pauses a region only once a restarted node has found its own probation open on its disk. The history carries this confirmation.
Three consecutive crashes always produce it, because a group cannot elect a third leader until one of the crashed nodes has restarted.

**What remains.** If a series of three failed probations has a real crash and ends with a partition, the region pauses for 2 s. Its new leader sees the
same as after three crashes: the silent leader cannot tell it which happened. Waiting for that answer would let a crashing host take the next node.

**Test.** `partitions_of_consecutive_leaders_pause_no_region`. `a_partition_after_two_crashes_pauses_no_region` is expected to fail.

**Cost.** Up to 12 bytes per history.
