# N1361: a repeated rolling restart waits for 60 s

**Open,** without a test. In one run of `tools/upgrade_pauses.py` on an idle host, the first rolling restart took 0.5 s, and the two that followed it within seconds took 60.4 s each.
That is the lifetime of a restart's reservation, so one probably outlives its process. We did not trace it.
