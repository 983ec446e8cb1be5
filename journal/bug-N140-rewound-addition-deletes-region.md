# N140: a rewound addition deletes every replica of a silent region

**Found by** a model developer, while writing the test of the last limit of [N17](bug-N17-repeated-removal-duplicates-region.md). An independent model tester
repeated it with processes (`rewound_addition_deletes_silent_region.py`).

**Symptom.** A lossy recovery of the directory rewinds an addition whose region has served. That region's three nodes keep their disks, but return 3 s or more
after the recovery (1 s is harmless). A minute later no disk holds the region. The addition never completes, audits stay incomplete, and `region recover` advises a restore.

**Cause.** The directory does not know the region's nodes, so it stages the region again. From reading the code, the second attempt's first term marks the
original replicas as abandoned. Why the new replicas are deleted too was not traced.

**Fix.** An addition that precedes a lossy recovery probes every member before it stages a region, and keeps each group that it finds. A group
without a leader for 10 s has lost its quorum. It is listed for `region recover` if any replica's log holds its activation, and staged again only if
every member reports that none does. A first fix read the applied state, which lags the log by seconds on a follower, and lacks an entry whose commit it has not learned.

**Tests.** `rewound_addition_keeps_a_region_that_is_silent_during_the_recovery` and `region_is_kept_if_only_its_log_holds_its_activation` failed without
their fixes. `rewound_addition_stages_regions_again_that_have_lost_their_quorum_before_serving` covers the timeout, and
`unverified_region_is_dropped_if_its_leader_is_staged` an activation that was never committed.

**Cost.** Such an addition waits until every silent node has returned or is removed.
