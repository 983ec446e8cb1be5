# N511: a removal waits after a recovery without its seal record

**Found by** an independent model tester of the fix of [N278](bug-N278-removal-delivers-outdated-payload.md), on real processes.

**Symptom.** A region that is being removed has a lossy recovery before its contents have left. The removal waits, and audits and backups fail. Repeating the removal
after 30 s completed it, and lost nothing.

**Cause.** No reachable node has the record of the seal, or the directory stopped before it sent that record. The region therefore serves again.

**Open.** It is a case of N278's remainder, whose proof shows that the region must serve. A directory that seals it again by itself was built there and discarded,
because the heir may hold the earlier contents, and the commands since the recovery are then deleted. A repeated removal first makes the heir exclude those contents.

**Test.** `outdated_payloads::region_is_sealed_again_if_every_node_with_its_record_is_stopped` is expected to fail.

**Closed in 0.4.0.** `status` asks for a salvage, which keeps the region and lists the removal to repeat. See [N278](bug-N278-removal-delivers-outdated-payload.md) for the schedules.
