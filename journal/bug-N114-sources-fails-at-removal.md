# N114: `sources` failed if a region was removed while it read the feeds

**Found by** a model developer, while checking a lead about `sources --by region`.

**How it showed.** During continuous additions and removals, `sources --by account` often exited with 2, as for an input error:
"region 101 was removed".

**Cause.** It lists the regions first, and then treated the 410 of a removed region's feed as fatal.

**Fix.** Such a region is omitted whole and named in the note about removed regions. With `--region`, the 410 is still an error.

**Test.** `region_that_is_removed_during_the_report_is_omitted_and_named`.

**Cost.** None.
