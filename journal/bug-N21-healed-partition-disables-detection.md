# N21: a healed partition or a removed large region slows failure detection

**Found by:** the project's own benchmark on eight machines.

**Symptom:** When six machines were isolated in turn for 4 s, the last three did not fail over: regions paused for 4.5 s,
until the heal. After a large region had left a replica set, failovers still took 1 to 2 s instead of 0.12 s.

**Cause:** After a heal, TCP delivers all probes of the outage together. Their answers replaced all four round-trip samples
with 2 s, and a busy peer is not probed again. Stalls that a large region's allowance had excused outlived that allowance as
noise.

**Fix:** Probes that were in flight together give one sample, and a late answer causes another probe. Long stalls are
forgotten with the allowance.

**Test:** The three tests in `detector::tests`, which fail with the rules disabled. The benchmark showed pauses below 0.5 s
with this fix on a development branch, and was not repeated here.

**Cost:** Up to four more probes after a late answer.
