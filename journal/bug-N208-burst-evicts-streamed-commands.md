# N208: A burst evicts commands before a change stream reads them

**Found by** an independent model tester of the clients (`burst_makes_change_stream_lose_commands.py`).

**Symptom.** With no fault, a reader that never delayed got 493 to 558 of 600 acknowledged commands, when 200 players saved 30 KB each at once. 0.2.0
has it too.

**Cause.** A reader gets 1 MiB per 30 ms, and the feed retains 2 MiB. The leader copied the feed only while a reader waited for a large set.

**Fix.** While a region has readers, its leader collects the entries that each record evicts, and retains up to 32 MiB of them for 8 s. This replaces
the copies. Copying the feed more often was rejected, because one record can evict its own commands. The collection is not stored, so a failover
during a burst can still leave a gap, and so can polling `/feed`.

**Test.** `change_readers::reader_loses_no_command_of_a_burst_that_exceeds_the_feed`.

**Cost.** Two more copies of each command of a streamed region (unmeasured), and its last 8 s of evicted commands in memory.

**Closed.** Replicas now retain the evicted commands on disk while a feed has readers; see [the history](account-history.md#feeds). The tests are in `feed_retention` and `change_readers`.
