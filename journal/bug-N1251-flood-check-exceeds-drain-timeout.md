# N1251: The check of a flood's refusals exceeds the drain timeout

**Found by** the simulator: seed 1008530 at `83bf6684` fails with `commands are unanswered 15s after healing`. Open.

**Cause.** After a flood, `check_refusals` sends the key of each refused command again, 32 per request and one request at a time. It counts as a client, so it must end within the drain timeout.
In this seed a salvage froze the world for 2 s, and most of the flood's 2,500 requests were refused. 73 requests of the check were answered, each in 0.09 to 0.41 s, and the timeout expired during the 74th. The final audits are balanced.

The region has a remote host, syncs of 15 ms, slices of 4 KiB and background jobs of up to 200 ms. Which of these sets the latency was not measured.

**Not changed.** Concurrent requests or a separate timeout would pass the seed, but change the timing of a failing test.

**Test.** None. The seed depends on the commit.
