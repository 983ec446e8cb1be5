# N64: a tick that hangs on every replica stops commands and audits

**Found by** an independent model tester of the host API and the clients (`n64_third_hang_stops_commands.py`).

**Symptom.** After the pause that follows two hangs, the third replica hung too. The region then answered no command, and every
audit was incomplete.

**Cause.** A hung tick holds the leader's state. Leadership moved only to a ready replica, and a node with a hung tick is not ready.

**Fix.** A hung leader without a ready successor steps down. Whichever replica wins starts from the committed state. A group with one
voter keeps its leader, so that a slow tick of a one-node world can still commit.

**Test.** `physics_failures::commands_and_audits_continue_after_every_replica_has_hung` (cluster).

**Cost.** One election. The slow tick is discarded and its region rewinds as in a failover, as it does when a successor is ready.
