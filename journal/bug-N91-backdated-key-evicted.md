# N91: a backdated key expires although it is among the last 4,096 (open)

**Found by** an independent model tester of the history, as a lead. A ledger test confirms it, and the promise check's probe of an evicted key relies on it.

**How it shows.** A client whose clock is behind retries a command after its retention time, and gets 410 although fewer than 4,096 commands have
followed it. The command is not executed twice.

**Cause.** The table retains the 4,096 keys with the latest dates, not those that were executed last.

**Fix.** None yet, for lack of time. The table could store the date buckets of its last 4,096 insertions, and trim those buckets instead of evicting them.
The probe would then need its 4,096 further commands after the key, not before it.

**Test.** `a_backdated_key_among_the_last_keys_is_retained` is expected to fail.
