# Keys and clocks

## Problem

A region evicted its smallest keys and refused everything up to the greatest evicted one. Three faults followed.

| Case | Result |
|---|---|
| A client 30 s ahead sends 300 reads of 60 KB | Its own keys are evicted for size, so the watermark is in the future and everybody gets 410 |
| A leader and a client run a day ahead | The date span evicts every correct key, then wrong ones. All commands fail for a day |
| 186,000 commands/s | 262,144 keys last 1.4 s, which is shorter than a retry |

## Decision

- The leader logs its elapsed monotonic time and its replicas' median wall clock, at most once per second and only beside
  commands. Eviction happens only there. A key's age starts at the first reading *after* its command, so it is never overstated,
  not even for a command in a long tick after an idle hour.
- Keys are grouped by date into buckets of 256 ms, which are evicted whole. A bucket stays until it is 12 s old **and** dated 12 s
  in the past. Beyond a byte limit, new keys get 503. Large reads have their own limit, so they block only other reads.
- Evicted keys form at most 32 ranges. Gaps close only below a *trusted* time, which follows the wall clock but gains at most
  1/16 on elapsed time. The ten-minute rule uses that time too. After an error of every clock, a region at moderate load has
  therefore evicted no wrongly dated key, and no window of 410 remains.

## Options for the table

These are estimates from the layouts, except for the last row's size, which a test checks.

| Layout | Bytes per key | Why not |
|---|---|---|
| Sorted chunks with a time per row, as before | 36 | Every replica searches and shifts rows; one backdated key blocks eviction at the head |
| An insertion queue and one hash table | 26-30 | A cache miss per insertion and removal on every replica, or 5 million insertions at each failover |
| Sorted runs in insertion order | 20 | One client with a wrong clock widens every run, so a lookup searches all of them |
| 64-bit hashes of keys | 13 | A new key would match an old one every few months at 400,000 commands/s |
| **Rows appended to date buckets; the leader indexes a bucket when it looks into it** | 17 | |

A replica no longer checks that a logged key is new, because it has no index. The fingerprint has 32 bits: it only detects a
client's mistake.

## Wrong guesses

- *Evict by age alone, and keep future keys as expired ranges.* A client 30 s ahead then leaves ranges 18 s ahead, which correct
  clients run into. Keys with plausible dates must stay until their date has passed.
- *Merge the narrowest gap.* A region that idles every night has wider gaps than a one-hour clock error, so the gap that holds the
  true present would close. Hence the trusted time.
- *Start the trusted time at the first reading.* A test stepped every clock before that reading. The gap between the correct and the
  wrong keys closed, and all commands failed. It now starts at the earliest key.
