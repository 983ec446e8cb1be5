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

- **Flat batches.** A command with only `move` and `require_account` stays encoded from the stream's thread to the record. Its encoding equals postcard's, so its
  fingerprint and its feed entry do not depend on the path. The fast path handles only success, and leaves refusals, retries and creations to the general one.
  A property test compares the results and the snapshots of both.
- **Runs.** Consecutive flat commands share a header and are their own effects: 17 bytes each. Keys are looked up and stored 32 at a time.
- **Prefetching in passes** over page headers, index entries, slots and cells.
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

## What limits the result

The leader's lock is saturated. Without carries its holders spend, in this order: the loads of accounts, the second apply with its keys and feed (about a quarter), the execution,
and the checks of keys. With carries a command takes 1.7 µs there, so a carry costs the leader's node about 35 µs: ordered sets of IDs, arrivals and departures on two copies of the
state, splitting nearly every batch for the commands whose account is in transit, and the records of the slow regions that the node also replicates.

- Move the leader's second apply to the apply thread. Parcels prevent that today, because frames read them from the committed state.
- Let the leader answer the ready commands of a batch and keep the others. That removes the split and one lookup.
- Forwarded results are encoded one by one, and a forwarding follower takes its state back from the apply thread to find slow commands. A flood through followers completes about half as much.
- Sources, sinks, puts and transfers are not flat.
- Audits recount all accounts under the lock. The other causes of holds over 2 ms were not profiled.
