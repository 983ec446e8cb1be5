# N163: `sources --since` shows a negative source after a removal

**Found by** an independent model tester of leads in the operator's tools.

**Symptom.** A region is removed into an heir that has 512 reasons. `sources --since` then shows -100 for the region's reason and +100 for
`removed_regions`, in a period without commands. The sum is right.

**Cause.** The heir renames the inherited totals, which the earlier audit has under their own reason.

**Open.** We have not attempted a fix.

**Test.** `.ci/known-bugs N163` is expected to fail.
