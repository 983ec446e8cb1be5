# N91: a backdated key expires although it is among the last 4,096

**Found by** an independent model tester of the history, as a lead. A ledger test confirmed it, and the promise check's probe of an evicted key relied on it.

**How it shows.** A client whose clock is behind retries a command after its retention time, and gets 410 although fewer than 4,096 commands have
followed it. The command is not executed twice.

**Cause.** The table retained the 4,096 keys with the latest dates, not those that were executed last. Keys far in the future had no such protection at all.

**Fix.** The table stores the date bucket of each of its last 4,096 insertions, and eviction leaves those rows. A leader starts this with an appended event,
so earlier records replay unchanged. Keys from before that event are [all retained for 4,096 commands](bug-N291-upgrade-misorders-last-keys.md). Deriving the order from the rows' ticks was rejected:
a paused region would never evict.

The probe now sends its 4,096 further commands after the key, not before it. It expects the same 410.

**Test.** `a_backdated_key_among_the_last_keys_is_retained` and `exactly_the_last_executed_keys_outlast_their_retention_time_whatever_their_dates`.

**Cost.** 32 KiB of memory and 20 KiB per snapshot for a region with 4,096 keys, and one queue operation per command. Speed is unmeasured. Earlier builds cannot
open the data.
