# V1: a salvage omitted an added region from its risks

Fixed. `salvage::salvage_does_not_take_an_abandoned_attempt_for_the_whole_region` failed before the fix.

The simulator found it in 1 of 3,000 seeds. The salvage took a log of an added region that ended at index 1 and named no risk for it, although an
unread node had applied index 19.

Each attempt to add a region starts a new group, on other nodes if the first creator is silent. A replica of an abandoned attempt can be a quorum of
its own group, so the rule "every quorum includes a replica that was read" held for the wrong group. A region whose read replicas are all still staged
is now at risk while any node is unread.

The cost: a salvage during an addition, with an unread node, needs `--accept-data-loss` even if the read attempt is the last. Comparing the attempt's number
with a complete directory would avoid that. The seed no longer replays on later commits, so the test reproduces the mechanism and not that run.

Seed 107867 at 04f94b5 had a second cause. The directory had removed the region, and the salvage undid that because the heir was damaged. Its risk was
omitted, because only the directory's regions were listed. Every region of the result is now listed. With that change the seed passes at 04f94b5, and
`revived_region_without_a_quorum_is_at_risk` covers it.
