# N160: Many change streams still lost commands while their snapshots waited

**Found by** an independent model tester of the fix for [N120](bug-N120-paced-readers-lose-commands.md). No release has it.

**How it showed.** Sixty readers followed a region of 1,048,576 values that logged 1 MB of commands per second. After a change of
leader, up to nine had a gap in the sequence numbers (`many_change_readers_lose_commands.py`).

**Cause.** A scan builds one such snapshot, and scans are 30 ms apart. The last reader thus waited for over 2 s, and the feed retains 2 MiB.

**Fix.** While a reader waits, the leader copies the feed after each MiB, and serves evicted commands from those copies. A copy shares
its entries with the feed. Building every snapshot at once was rejected, because that is the stall of [N8](bug-N8-change-readers-stall-node.md).

**Test.** `change_readers::readers_lose_no_command_that_the_feed_evicts_before_their_scan`.

**Cost.** Up to 16 copies, for 8 s each, per region whose readers wait. They hold about 16 MiB of commands, and the archive of sources and sinks
of their time.
[N208](bug-N208-burst-evicts-streamed-commands.md) has replaced them with the latest 32 MiB of evicted commands.

**Open.** A reader gets a visible gap if the region logs more than that between two of its reads. Any bound on the leader's memory leaves such a case, unless
readers may delay commands. `reader_loses_no_command_of_a_burst_that_exceeds_the_evicted_commands` is expected to fail.

**Closed.** Replicas now retain the evicted commands on disk while a feed has readers; see [the history](account-history.md#feeds). The tests are in `feed_retention` and `change_readers`.
