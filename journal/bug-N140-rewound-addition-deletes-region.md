# N140: a rewound addition deletes every replica of a silent region (open)

**Found by** a model developer, while writing the test of the last limit of [N17](bug-N17-repeated-removal-duplicates-region.md). Seen only in the cluster harness.

**Symptom.** A lossy recovery of the directory rewinds an addition whose region has served. That region's three nodes keep their disks, but return 3 s or more
after the recovery (1 s is harmless). A minute later no disk holds the region. The addition never completes, audits stay incomplete, and `region recover` advises a restore.

**Cause.** The directory does not know the region's nodes, so it stages the region again. From reading the code, the second attempt's first term marks the
original replicas as abandoned. Why the new replicas are deleted too was not traced.

**Fix.** None was attempted.

**Test.** `rewound_addition_keeps_a_region_that_is_silent_during_the_recovery` is expected to fail. It passes without the downtime, as
`rewound_addition_keeps_a_region_that_reports_during_the_recovery`.
