# N820: commands to thousands of regions wait for seconds instead of being refused

**Found by** `idle_world_trade.toml` at 10,000 regions, five nodes and 30,000 commands/s on 8 cores. Fixed by the [work limit](cpu-shortage.md).

**Symptom.** The median was 24 ms and the p99 3 s, and no command was shed. See [many regions](transfer-throughput.md#many-regions).

**Probable cause.** Credits limit each caller's queue per region, and their total by memory. A single command to an idle region costs a node about
100 µs, but counts as under 3 µs, so the total admits seconds of work.

**Test.** The simulator's `nodes_without_spare_cpu_keep_their_ticks_and_recover`.
