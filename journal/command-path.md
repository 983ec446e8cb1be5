# The command path

## Problem

One region completed about 200,000 commands/s at 12 µs of CPU each, with a flat profile. The target is 1,000,000/s at 2 µs and a p99 of 33 ms.
A move was an object with three allocations, was looked up four times on the leader, and took 75 bytes in the log.

## Roofline

On the test host, an EPYC virtual machine, a dependent load from an array of 4 MB or more takes 120 to 170 ns, with or without huge pages. Independent loads take
5 to 12 ns each. The L3 cache hardly helps, and 24,000 accounts do not fit in L2. A command therefore costs its cache lines, if their loads overlap, and ten times that if not.

| Work | Cache lines | Times | Limit, ns |
|---|---|---|---|
| Index entry, account, cell | 4 | 2 on the leader, 1 on each follower | 160 |
| Message, batch, result, record, feed | About 8 in all | 1 | 80 |
| Decoding, hashing, TLS, checksums (estimated) | | 1 | 100 |

That is about 0.35 µs on all nodes, and 0.15 µs under the leader's lock. The measured path without carries takes 2 µs, of which about 1 µs is under that lock.

## Design

- **Flat batches.** A command with only `move`, `source`, `sink` and `require_account` stays encoded from the stream's thread to the record. Its encoding equals postcard's, so its
  fingerprint and its feed entry do not depend on the path. The fast path handles only success, and leaves refusals, retries and creations to the general one.
  A property test compares the results and the snapshots of both.
- **Runs.** Consecutive flat commands share a header and are their own effects: 17 bytes each. Keys are looked up and stored 32 at a time.
- **Prefetching in passes** over page headers, index entries, slots and cells.
- **Commit jobs.** A busy leader's second apply runs on a thread of its own, while the leader executes the next commands.
- **Batches that skip lookups.** The leader executes a stream's large batch at once, and the node submits the few unresolved commands again.
- **Packed runs in the feed**, which are expanded only for a reader.
- **Midpoint commits**, and **pacing** of the parcels between slow regions.

The stream's wire format is unchanged. One thread decodes all streams with 0.16 cores at 660,000 commands/s, so more threads were not built.

## Steps

`crowded_region.toml` with 24,000 players at 43 commands/s, 3+7 s, in completed commands/s. "Shared" is 8 cores of a loaded host, with the clients on them. "Quiet" has 32 cores.
These are single runs, and other parts of the system changed between the rows.

| Step | Without carries | With 2% carries |
|---|---|---|
| Before, at 11 commands/s per player | | 206,000, shared |
| Flat batches and runs | | 253,000 to 307,000, shared |
| No branch in the prefetch of balances, no atomic write per cell | 525,000, quiet | 325,000, quiet |
| Prefetching in passes; 7 balances in a slot instead of 4; prefetching cells | 684,000, shared | |
| A `hashbrown` index in an allocation of its own | 657,000, shared. **No gain** | |
| An index whose entries can be prefetched, and a test for slow commands that reads only those; pacing | 885,000, shared | 462,000, shared |
| A second prefetch before the execution | 1,043,000, shared | 554,000, shared |
| Pacing also before a slow region's first tick | 921,000 for 60 s, quiet | 570,000, quiet. Syncs fell from 3,400 to 1,800/s |

The second prefetch cannot explain a gain without carries, so the spread between runs is at least 15%.

| Offered, per s | Carries | Completed | Cores | µs per command | p50, p99 in ms | Holds over 2 ms |
|---|---|---|---|---|---|---|
| 1,032,000 for 60 s, quiet | None | 921,000 | 1.90 | 2.1 | 345, 445 | 0.64% |
| 720,000, shared | None | 720,000 | 1.40 | 1.9 | 8.2, 21.4 | 0.18% |
| 1,032,000, quiet | 2% | 570,000 | 2.68 | 4.7 | 566, 818 | 0.27% |
| 432,000, quiet | 2% | 432,000 | 1.75 | 4.1 | 8.8, 16.5 | 0.13% |

## Wrong guesses

- **Allocations and small batches were the suspects.** Removing them gained 40%. The accounts' cache misses cost more: 450 ns per lookup.
- **A lookup is no prefetch.** A loop of lookups hardly overlaps its misses, because each has a chain of three dependent loads. Only hints, one pointer per pass, overlap.
- **The players hold six quantities**, so the four inline balances were always on the heap. The ledger's benchmark had three, and hid that.
- **Cache-set conflicts of the control bytes** looked like the cause of their misses. Moving them changed nothing: their address cannot be computed without loading them.
- `MIMALLOC_ALLOW_LARGE_OS_PAGES=1` gave 339,000 against 325,000/s, which is within the noise.
- The timers of replicas are rounded up to 8 ms, so the first midpoint commits often came with the next tick. A test that sweeps the arrival time found that.

## Midpoint commits

`zirconia.toml`, 5+8 s, quiet, single runs:

| Build | Cores | Syncs/s | Command p50, p99 in ms |
|---|---|---|---|
| 0.3.0, without LTO | 5.95 | 5,539 | 13.6, 32.4 |
| `midpoint_commits = false` | 3.11 | 2,058 | 12.8, 29.2 |
| Default | 4.37 | 4,378 | 7.6, 17.5 |

It is the default because players notice the latency, and the CPU stays below three quarters of 0.3.0's. A third commit per frame was not tried.

## Commit jobs, and batches that skip lookups

The same workload for 3+7 s, with its 2% carries. The nodes and the clients shared six cores of an Emerald Rapids host with a load average of 40 to 100, and a RAM disk. The builds
alternated, but the same build varied by half, so only the order of the rows is reliable. Later rows include unrelated changes.

| Step | Completed, thousands/s; each run | µs per command, all nodes | Samples of the leader's I/O thread per 1,000 commands/s |
|---|---|---|---|
| Before | 480, 438, 478, 400 | 3.5-5.4 | 9.1 |
| Commit jobs, packed runs in the feed, and flat writes without an undo log | 787, 629, 523 | 3.0-3.3 | 4.7 |
| Batches that skip lookups, a split that copies ranges, and a remembered range of new keys | 530, 630, 905, 609, 908, 891 | 2.6-3.8 | 3.8 |
| Replies of a backlog on the HTTP threads. **No gain, so it is not in the code** | 575, 642, 857, 778 | 2.8-3.3 | |

On an idle host with 32 cores and a disk, three runs of 3+12 s went from 487,000-539,000/s to **556,000-652,000/s** with the first two steps. The leader's lock was held for 70% of the time instead of 80%.

The parts of a step were not built separately. These are their shares in profiles before and after, in ns per command on the leader's node:

| Work | Before | After |
|---|---|---|
| Second apply under the lock | 470 | Under 20, and 230 on the commit thread |
| Of that, the feed | 105 | 13 |
| Checking and rechecking the accounts of batches in the gate | 130 | 35 |
| Splitting batches | 70 | 25 |
| Looking up keys | 55 | 60. **The remembered range shows no gain** |

| Other loads, on those six cores | Before | After |
|---|---|---|
| `command_load` with sources, per s; one run each | 415,000 | 880,000 |
| The same with puts of 64 bytes, which are not flat | 175,000 | 226,000 |
| The mix and the 1 KiB states of `peak_evening.toml`, 192,000/s offered | 136,000, 117,000 | 182,000, 178,000, at 18 µs each |
| That mix, 96,000/s offered: p50, p99 in ms | | 12.6, 204 |
| 600,000/s offered with 2% carries: p50, p99 in ms | | 11.4, 60 |
| `tools/compare_valkey.py`, 3+7 s: Zinc Flux, Valkey | | 715,000/s at 2.7 µs, 221,000/s at 4.4 µs: 3.2 times |

The "after" of this table is the build with the discarded step, except for the first run of the mix.

| Option for the second apply | Verdict |
|---|---|
| Defer the records, as a follower does | Frames need the parcels, and lookups read the state a thousand times per second |
| Log each parcel's contents, and split the state into links and accounts | Not built. It changes the record and every reader of the state |
| Lend the state, and let frames and reads wait for the job (chosen) | Any other access still recalls the state, so a missed reader costs only time |

| Option for a command whose account has left | Verdict |
|---|---|
| Two responses to one request | Not built. Retransmissions, credits and remote hosts all assume one |
| No split, and a second submission for every such command | It adds a commit to each transfer and creation |
| A split by the leader's speculative state, and a second submission where that was outdated (chosen) | The second one is frequent only while commands queue |

- **A bug that the simulator found once in over 1,000 seeds:** a job applied ticks together with a later removal of a link, and the exchange gave their lanes to the wrong link. Such a record is now applied alone.
- Commands bypass the server's handler, which would recall the state. That also bypassed the wait of closures for their report, until it moved to `push_write`.
- A queue instead of the ordered set of arrivals would save 0.2%, and is quadratic in a record with many arrivals. The leader's copy now keeps no arrivals.

## What limits the result

**The targets are missed:** an idle host completes about 600,000 commands/s at 5 µs, the best runs on the other host 900,000 at 2.6 µs, and under that overload the p99 is over 500 ms. The roofline
is 0.35 µs on all nodes and 0.15 µs under the lock; the lock takes about 0.6 µs in the best runs and 1.2 µs on the idle host.

The leader's I/O thread is saturated. It holds the lock for three quarters of its time, and writes sockets and replies in the rest.

| Share of that thread, overloaded | |
|---|---|
| Flat runs, of which two fifths are keys | 30% |
| Sockets, TLS and the log | 11% |
| Replies, of which refusals take a fifth | 10% |
| General commands, mostly carries and refusals | 8% |
| Packets, Raft and finished jobs | 9% |
| The gate, the hint of slow commands and lookups | 8% |
| Arrivals and sealing | 4% |

- Overload sustains itself. With 500 ms of queueing, 3% of the commands name an account that has left, against 0.4% at 10 ms. Each of those breaks a run of keys, and needs a lookup and a refusal.
- Why the idle host gains less was not profiled. With a disk, the two I/O threads alternate, so the speculative state may move between the caches of their cores.
- The next step is a thread that only executes, with the speculative state in its cache and without the node's lock, as a tick has. Moving the replies alone gained nothing on six cores, and was not tried on more.
- Puts, transfers, offers and carries are general commands, which are objects that five passes read. A carry with 1 KiB of state is encoded twice and decoded on every replica.
- A forwarding follower still takes its state back from the apply thread to find slow commands.
