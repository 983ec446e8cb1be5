# N523: Without the directory, each wrong or revoked token waited 5 s

**Found by** an independent model tester of the fix of [N420](bug-N420-outdated-view-denies-token.md), which caused it.

**Symptom.** With the directory's three replicas down, the other two nodes held each such request and its connection for 5 s. Before, it took 5 ms.

**Cause.** Every request waited for a new read of the directory. A caller that disconnected or timed out also abandoned its read, and the next one queued another.

**Fix.** After a failed read, the node answers 503 at once while the directory has been silent for 5 s. A read runs to its end without its caller.

**Test.** `wrong_token_waits_for_no_read_of_a_failed_directory` failed without the fix.

**Cost.** None. The status stays 503, because the token may have been created on the other side of a partition.
