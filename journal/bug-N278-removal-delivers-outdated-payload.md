# N278: a removal delivered contents from before its region's recovery

**Found by** an independent model tester of [N80](bug-N80-removal-repeats-payload.md)'s second fix (`n278_removal_delivers_outdated_payload.py`).

**Symptom.** A sealed region waited for an heir without a quorum. It was recovered from a replica without the seal, and acknowledged commands.
When the heir returned, it inherited the earlier contents, and the region was deleted with those commands.

**Cause.** A survivor that missed the seal served, although copies of its payload were in transit or already in the heir's log.

**Fix.** Before the payload is read, every member stores a record of the seal, and the removal waits for a majority of them. Without one, two suffice after 2 s.
`region recover` already probes every node. It copies any such record to the region's new nodes, and their leader seals the region in its first record.
The heir then keeps the contents that reached it first. The registry is rebuilt, because the directory does not know which those are.
The records are no part of the view, so they also outlast a lossy recovery of the directory.

**Tests.** In `outdated_payloads`, with a stopped heir, a paused one, stalled disks, a deposed directory leader, no directory, and a directory that has discarded the removal.
`region_without_a_removal_serves_without_the_directory` covers the opposite case.

**Cost.** One request and sync per member and removal, and 2 s while half of the members are silent. Each node stores its latest 1,024 records, about 12 KB.
A recovered region whose removal the directory has discarded stays sealed until that removal is repeated, or its heir reports the inheritance.
The second seal awaits no delivery, so one that only the survivor had logged, uncommitted, can be lost; audits show that.
No recovery needs the directory. One request, one step and two fields in the peer protocol.

**Open.** If every node with the record is stopped or emptied during the recovery, the region still serves, and exists twice or is deleted with its later commands.
`region_is_sealed_again_if_every_node_with_its_record_is_stopped` is expected to fail. The reachable nodes then equal those of a region without a removal whose other
nodes are lost for good, and that one must serve. No rule can tell them apart.
If the payload had not left, nothing is lost, but the removal waits for a repetition, and audits and backups fail until then. That also happens if the directory
stops between the seal and its first record.

| Attempt | Result |
|---|---|
| A lease of 30 s on the payload's retransmission | Kept, because it narrows the open case. It cannot recall a copy that was sent |
| The directory stops and seals the region again once that reports its recovery | Built and discarded. The region acknowledged a command before that report |
| The heir accepts only a payload that is still current | Cannot work. With stalled disks, it has executed `Inherit` before the recovery begins |
| `region recover` is refused during `Inherit` | Not built. If the heir has inherited and the directory's leader changes, the removal needs the payload again, so neither could ever finish |
| The recovered region asks the directory before it serves | Not built. Every lossy recovery would need the directory, which may have discarded the removal too |

**Closed in 0.4.0.** A region that loses its seal has lost its quorum, so it stays down, and the seal records are no longer written. `salvage::schedules::topology::region_that_loses_its_seal_exists_once` runs the schedules.
