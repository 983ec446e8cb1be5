# N1250: A link between added regions halts

**Found by** the simulator, in 3 of 3,000 seeds at `c64ca2a3`: 811992, 812175 and 812698. Fixed in `3c04d685`. No release had it.

**Symptom.** Audits report a halted link between two added regions, on embedded nodes. In seed 812175 a node also rejects a frame, because `the input ends within a field`.

**Cause.** Since `188a9efe`, one [commit job](command-path.md) could apply ticks together with a later record that removes a link. The exchange then followed the new links first. A tick's output lists
its links by index, so the lanes of the removed link went to the next one. The neighbor found the wrong checksum and halted the link.

**Evidence.** At `c64ca2a3`, a trace shows that step in each seed, in the sender of the halted link: region 1000030 at ticks 33 and 34, 1000009 at tick 107, and 1000006 at tick 324. The three seeds pass at
that commit with only the fix added.

**Wrong guess.** Wake rates (`8f69fd04`) were suspected too, because they had changed frames and the added regions.

**Fix.** A record that changes the links is applied alone. A tick's output now also holds its `link_version`, and builds with debug assertions compare it at the release. The simulator thus reports
every such step, even if the lanes were empty.

**Test.** `apply_jobs::ticks_that_wait_for_a_commit_job_keep_their_links_when_one_is_removed`, and the deliberate bug `link_change_applied_with_ticks`.
