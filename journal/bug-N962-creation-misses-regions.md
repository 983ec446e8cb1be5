# N962: a world's creation misses existing regions

**Found by** the simulator, in one of 15,000 seeds. Open.

**Symptom.** Node 0 of five, the directory's first leader, is killed 0.5 s into the creation, and restarts 0.3 s later. All nine regions
get replicas. Regions 0 and 5, which start on node 0, have three after 1.4 s, but the creation still lists both as missing after 90 s.
The seed has an overlay, a round trip of 30 ms and a `max_format_version` that awaits an upgrade.

**Cause.** Not found. After 90 s, the group of region 0 is healthy on its planned nodes and led by node 0, and all views are equal. Only the
directory's `Observations::is_placed_on` disagrees, so the reports of node 0 are missing or outdated there.

**Test.** None. The seed, 214346, depends on the commit.
