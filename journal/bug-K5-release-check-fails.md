# K5: the release's promise check failed in a third of its runs

**Found by** `.ci/release-promises`.

**Cause.** [K2](bug-K2-outdated-view-denies-region.md), [K3](bug-K3-retried-addition-conflicts.md),
[K4](bug-K4-retry-at-removed-region-gets-410.md), and an export that refused format 2. That one was the check's fault: it ran the old
command against upgraded nodes, which the upgrade step excludes. The command's refusal was correct.

**Fix.** The check waits for the old command's runs to end, upgrades the nodes, and only then starts runs of the new one. Its HTTP clients
continue throughout. No assertion changed. A review found that the upgrade then interrupted no cut, so the check audits over HTTP
during it, and checks the drift and the epochs of those audits too.

**Test.** The two upgrade runs of `.ci/release-promises`. The race has no directed test.

**Cost.** No export or backup overlaps the upgrade's restart in the check.
