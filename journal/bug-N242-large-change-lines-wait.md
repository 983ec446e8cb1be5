# N242: a change stream of a large region can send less than a line per second

**Found by** a model's comparison of the manual with its promises at `5a29039`.

**Symptom.** If a region's readers ask for over 4,194,304 cell values per second, their lines wait. After 4 s a reader gets 503 or is
disconnected, and resumes with its cursor. 0.2.0 promised a line per second.

**Cause.** The fix of [N8](bug-N8-change-readers-stall-node.md) paces large lines, because building them all at once deposed other regions' leaders.

**Fix.** Readers share snapshots, which are built outside the node's lock from a [mirror](subscriptions.md).

**Test.** `change_readers::each_reader_of_a_large_region_gets_a_line_per_second`.
