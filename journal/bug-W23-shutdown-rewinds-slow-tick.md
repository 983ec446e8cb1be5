# W23: a shutdown during a slow tick rewinds committed flow

**Found by** an independent model tester of the host API (`shutdown_rewinds_slow_tick.py`).

**Symptom.** A shutdown during a tick of 3 s returned `Ok`, and the next leader lacked the flow of committed ticks.

**Cause.** The shutdown's 2 s timeout ran while the tick still held the region, so the node stopped before its checkpoint.

**Fix.** The shutdown waits until each open tick returns or reaches `open_tick_timeout_ms`, and a returning tick restarts the 2 s.

A sibling repeated too: after a hung tick, the node's other regions moved without a checkpoint. They now get a planned handover,
after their own open tick. A leader that replication replaces for a slow disk still writes no checkpoint, and rewinds like a crash.

**Tests.** `physics_failures::shutdown_during_a_slow_tick_rewinds_nothing` and `hung_tick_rewinds_no_other_region_of_its_node` (cluster).

**Cost.** With the defaults, a shutdown can take 7 s instead of 2 s. `shut_down` still returns after at most 10 s.
