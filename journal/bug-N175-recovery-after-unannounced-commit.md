# N175: a second lossless recovery erases commands after an unannounced commit

**Found by** an independent model tester of N155's fix. 0.2.0 has it too.

**Symptom.** The leader commits the end of a promotion, cannot announce it, and crashes. The recovery's survivor is cut off. The leader returns,
the other voter restarts, and a second recovery reports no loss. Commands that then get 200 are erased, in 8 of 8 runs. No disk is damaged.

**Cause.** A recovery changed only its survivor. The other reachable voter and the returned leader were a quorum without a trace of it. N155's fix
inferred the recovery from a joint configuration, which ends once that voter learns the commit.

**Fix.** Before any restart, each other reachable voter skips as many terms as the recovery does, and syncs. A term that far beyond the last entry is the
record: a release then needs the silent nodes declared stopped. Raft permits any increase of a term, so an interrupted recovery harms nothing, and the next
leader's first entry clears the record. A later restart of such a voter skips no further terms, so that it cannot outrank the first survivor's history.

Rejected: another survivor, because any two of three voters are a quorum; deleting the other voter first, which discards a copy if the restart then fails;
and a declaration for every release, which breaks the documented `region recover all`.

**Test.** `recovery::histories::a_second_recovery_after_an_unannounced_commit_erases_no_command` cuts the survivor off in each step, and failed before the fix.

**Cost.** A restart beside other voters takes one more round trip and sync, and fails with 503 if one of them stops or cannot sync meanwhile.
The peer protocol gains a request. No stored format changes.
