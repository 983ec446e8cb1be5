# N1141: The scans of a large region hold the node's lock for over 2 ms

**Found by** an independent test of subscriptions and change streams. It is open.

**Reproduction.** Import a region of 1,048,576 values at 60 Hz on three nodes, without physics or commands. Open one reader on its leader, and
compare `lock_hold_seconds` before and after 4 s. This is one run, on six reserved cores of a loaded machine:

| Reader | Holds of 2 to 4 ms | 4 to 8 ms | 8 to 16 ms |
|---|---|---|---|
| None | 2 | 0 | 1 |
| A change stream | 53 | 18 | 0 |
| A subscription to 262,144 values at 60 Hz | 13 | 4 | 2 |

**Cause.** `scan_committed_cells` and `scan_live_cells` copy and hash every followed value under the lock, also if none has changed. Each tick
advances the log, so a change stream scans a million values 16 times per second.

**Proposed fix.** Scan committed cells in a background job, from a clone of the fields and the links. A clone of the whole state would make the next
commands copy their pages. Skip a column that has had no checkpoint, write or border flow since the previous scan.
