# N1250: A link between added regions halts

**Found by** the simulator, in 3 of 3,000 seeds at `c64ca2a3`: 811992, 812175 and 812698. None of 5,000 seeds failed at `8b89307a`. Open.

**Symptom.** Audits report a halted link between two added regions, on embedded nodes. In seed 812175 a node also rejects a frame, because `the input ends within a field`.

**Cause.** Not found. Between the two commits, `8f69fd04` and `188a9efe` have changed the exchange of frames. The first gives added regions wake rates.

**Test.** None. The seeds depend on the commit.
