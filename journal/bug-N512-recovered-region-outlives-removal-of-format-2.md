# N512: a region that 0.2.0 had removed served beside its heir

**Found by** an independent model tester of [N74](bug-N74-upgrade-deletes-added-region.md)'s third fix, which introduced it.

**Symptom.** 0.2.0 removed a region, and lost two nodes each of that region and of the directory. After the upgrade, the region was recovered before
the directory. Its units and accounts then existed twice, in one of three runs.

**Cause.** The fix demanded a recorded seal against every unsealed region with a leader, and 0.2.0 records none. The removal was recorded only if the heir reported first.

**Fix.** After the directory's first lossy recovery, no ID has been used twice. A discarded step of the heir is then evidence against a region that has had a
lossy recovery, as it is against one without a leader.

**Test.** `upgraded_worlds::removal_without_a_seal_record_is_recorded_after_the_recovery_of_its_region` fails without the fix.

**Cost.** The rule also deleted a region that took an inherited ID after a restore by 0.2.0. The fix of [N551](bug-N551-recovery-deletes-region-added-after-restore.md) limits it.

**Open.** Commands that such a region acknowledges before the directory records its removal are deleted with it.
`upgraded_worlds::removal_without_a_seal_record_keeps_the_commands_of_its_recovered_region` is expected to fail.

While the heir's nodes are stopped, no running node knows of the removal. They equal those of a world without it, in which the region must serve, so no fix is possible.
Once it has served, there are two diverged copies. Keeping both was the rule before this fix, and is this bug.
That proof does not cover an heir that runs while the directory is not yet recovered. `region recover` could ask it; we have not tried that. Recovering the directory first avoids the case.

**Closed in 0.4.0.** The region cannot serve again, because it is never continued without its quorum. See [N277](bug-N277-outdated-replica-duplicates-removed-region.md) for the schedules.
