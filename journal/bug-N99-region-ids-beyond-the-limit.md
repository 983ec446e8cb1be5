# N99: region IDs beyond the limit were accepted and suggested

**Found by** independent model testers of operations and topology changes.

**Symptom.** `region move 4294967295 4` moved the directory. After region 99,999,999, `next_region_id` was an ID that no addition
may use.

**Cause.** A move looked up any group by that number, and the next ID was always the greatest plus one.

**Fix.** A move of any other group gets 404. Beyond the limit, the next ID is the lowest unused one.

**Test.** `request_keys::directory_and_shards_cannot_be_moved_as_regions` and
`next_region_id_stays_usable_after_the_greatest_id` failed without their fixes.

**Cost.** None.
