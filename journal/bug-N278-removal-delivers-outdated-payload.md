# N278: a removal delivered contents from before its region's recovery

**Found by** an independent model tester of [N80](bug-N80-removal-repeats-payload.md)'s second fix (`n278_removal_delivers_outdated_payload.py`). That fix widened the window from 30 s to an hour.

**Symptom.** A sealed region waited for an heir without a quorum. It was recovered from a replica without the seal, and acknowledged commands.
When the heir returned, it inherited the earlier contents, and the region was deleted with those commands.

**Cause.** The directory's leader retransmitted the payload until its timeout, even after it was deposed.

**Fix.** That request has a lease of 30 s, which its round renews. The round ends the lease once the recovered region reports that it is unsealed.
The removal then waits for its repetition.

**Test.** `heir_inherits_no_contents_from_before_the_recovery_of_their_region` failed without the fix.

**Cost.** A leader that stalls for 30 s reads the payload again. No format or protocol changes.

**What remains.** By reading, an heir still executes a copy that was sent earlier, such as one in the socket of a paused node, or one within 30 s of a change of the
directory's leader. The heir cannot tell that the payload is outdated.
