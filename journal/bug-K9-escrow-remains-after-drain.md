# K9: escrow remained after the drain

**Found** in a run of `loss_and_restart_zirconia.toml` ([demotion](demotion.md)), which suspected a 0.1 Hz region that packing moved during the drain.

**Symptom.** `escrow_units_after_drain` was not zero after 15 s. Three repetitions passed, so we built the suspected case in virtual time:
`packing_during_drain.toml` ends its load just as packing begins. It failed with 14 of 40 seeds, without any fault.

**Cause.** That of [N23](bug-N23-moving-region-unreachable.md): the view named the targets of a move before they held the region, so frames went to nodes that knew
no route. A frame that missed a 0.1 Hz tick waited 10 s for the next. The original run left no record, so we cannot prove that it had this cause.

**Fix.** That of N23. All 40 seeds pass.

**Test.** The simulator's `escrow_drains_while_packing_moves_slow_regions`. With N23's fix disabled, it failed for three of its eight seeds.
Since packing has [a budget](place-once.md), all eight pass without that fix, so only N23's own test guards it.

**Cost.** None beyond N23's.
