# N230: a stopped survivor outranks the quorum that was released without it

**Found by** a model developer, in the code, while fixing N175. It was reproduced only in virtual time.

**Symptom.** As in N175, but the first recovery's survivor stops, and is truthfully declared stopped. The other two voters are released, and acknowledge a command.
One of them stops, the survivor returns, and a third recovery erases that command and reports no loss.

**Cause.** A release skips no terms, so the released history seemed to precede the survivor's recovery, and the survey kept the survivor.

**Fix.** That of [N175](bug-N175-recovery-after-unannounced-commit.md): the released voters continue above the skipped terms.

**Test.** `recovery::histories::a_release_beside_a_stopped_survivor_outranks_its_recovery` failed before the fix.

**Cost.** None beyond N175's.
