# N150: a hung leader keeps its region if its last successor fails at the timeout

**Found by** an independent model tester of the host and client fixes (`n150_hung_leader_loses_its_successor.py`).

**Symptom.** Two nodes hung, and the third was paused 0.1 s before the second tick's timeout. That tick's region served no command, and
every audit was incomplete, although its quorum was running.

**Cause.** The fix of [N64](bug-N64-hang-on-every-replica.md) looked for a successor once. In the same pass, replication then found that
successor unreachable, and began no transfer.

**Fix.** The leader repeats the check for as long as the hung tick's leadership lasts.

**Test.** `physics_failures::commands_continue_if_the_last_successor_fails_as_a_tick_times_out` (cluster).

**Cost.** One group status per pass while a hung tick's leadership lasts, as it does in a one-node world; not measured.
