# N120: Change streams lost commands while their snapshots waited

**Found by** an independent model tester of the fix for [N8](bug-N8-change-readers-stall-node.md), which caused it. No release has it.

**How it showed.** Twelve readers followed a region of 1,048,576 values that logged 1 MB of commands per second. After a change of
leader, three of them had a gap in the sequence numbers (`paced_change_readers_lose_commands.py`).

**Cause.** A reader waited for up to 4 s for its snapshot, and got no commands meanwhile. The feed retains only 2 MiB.

**Fix.** A reader with about 256 KiB of unread commands does not wait for the rate. One scan builds about 1,048,576 values for such
readers. Their sets do not count against the rate, which would starve new readers. Sending the commands without the cells was
rejected, because the first line after a failover must be a snapshot.

**Test.** `change_readers::readers_that_wait_for_snapshots_lose_no_command`.

**Cost.** The readers of a large region that also logs many commands can take one snapshot per 30 ms, instead of four per second.
