# N278: a removal delivered contents from before its region's recovery

**Found by** an independent model tester of [N80](bug-N80-removal-repeats-payload.md)'s second fix (`n278_removal_delivers_outdated_payload.py`). That fix widened the window from 30 s to an hour.

**Symptom.** A sealed region waited for an heir without a quorum. It was recovered from a replica without the seal, and acknowledged commands.
When the heir returned, it inherited the earlier contents, and the region was deleted with those commands.

**Cause.** The directory's leader retransmitted the payload until its timeout, even after it was deposed.

**Fix.** That request has a lease of 30 s, which its round renews. The round ends the lease once the recovered region reports that it is unsealed.
The removal then waits for its repetition.

**Test.** `heir_inherits_no_contents_from_before_the_recovery_of_their_region` failed without the fix.

**Cost.** A leader that stalls for 30 s reads the payload again. No format or protocol changes.

**Open.** An heir still executes a copy that was sent before the recovery. If the directory gets its confirmation, the region is deleted with its later commands.
If the lease has ended, the region serves beside its heir, its units exist twice, and the removal's repetition is refused. Three expected failures in
`outdated_payloads` show the latter: with a paused heir, with stalled disks in the heir, and with a directory leader that was deposed 5 s earlier.

| Attempt | Result |
|---|---|
| The directory stops and seals the region again once that reports its recovery | Built and discarded. The region acknowledged a command before that report, and all three tests lost it. The removal completed, so nothing showed the loss |
| The heir accepts only a payload that is still current | Cannot work. With stalled disks, it has executed `Inherit` before the recovery begins |
| `region recover` is refused during `Inherit` | Not built. If the heir has inherited and the directory's leader changes, the removal needs the payload again, so neither could ever finish |

A fix must keep the recovered region from serving until the directory has answered whether it was sealed, and log the seal with the region's first record.
Every lossy recovery of a region would then need the directory, which none does today. That was not built.
