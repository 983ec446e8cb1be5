# N139: `region move` accepts a node whose disk hangs

**Found by** an independent model tester of recovery and health.

**Symptom.** A move to a node with a hung disk got 200, and `region move` reported only "no progress" (`n139_move_accepts_hung_disk.py`).
A move could also choose such a node as an omitted follower. The region kept serving.

**Cause.** The directory only required that a node reports, which one with a hung disk still does.

**Fix.** A move that names such a node gets 503 with the cause, like one that names an unreachable node. The command line retries that until
its timeout. New followers are chosen by the same rule as the nodes of a new region.

**Tests.** `health::disks::a_move_to_a_hung_disk_is_refused` and `healing::racks::a_move_chooses_no_follower_with_a_hung_disk` failed before the fix.

**Cost.** None. A move in the first 10 s of a hang is still accepted.
