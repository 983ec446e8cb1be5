# N260: a region whose every tick exceeded the timeout never committed one

**Found by** an independent model tester of the host fixes, as a lead. The fix of [N64](bug-N64-hang-on-every-replica.md) caused it.

**How it showed.** With one ready host among three replicas, each tick of 6 s was discarded, and the second paused the region for 10 minutes.

**Cause.** A leader without a ready successor stepped down at every timeout, although its slow ticks returned.

**Fix.** A node records the duration of a region's tick that returned late. Without a ready successor, the next tick counts as hung only after twice that
time. With one, the region is handed over at the timeout, as the manual promises; such a world must raise `open_tick_timeout_ms`.

**Test.** `slow_ticks_commit_if_no_other_host_is_ready`.

**Cost.** The first slow tick is still discarded. A real hang directly after a slow tick blocks the region's commands for twice that tick's duration.
