# N163: `sources --since` shows a negative source after a removal

**Found by** an independent model tester of leads in the operator's tools.

**Symptom.** A region is removed into an heir that has 512 reasons. `sources --since` then shows -100 for the region's reason and +100 for
`removed_regions`, in a period without commands. The sum is right.

**Cause.** The heir renames the inherited totals, which the earlier audit has under their own reason.

**Fix.** `sources` offsets each reason's decrease against the increase of `removed_regions`. What remains there was sourced in the period, under
a reason that two audits cannot tell, and a note says that the other rows are then lower bounds. Keeping every inherited reason was rejected,
because an heir's table would grow without a limit.

**Test.** `sources::tests::totals_that_an_heir_has_renamed_are_no_change` calls the new function, so only the script
(`sources_since_reports_negative_sources.py`) was seen to fail.

**Cost.** None.
