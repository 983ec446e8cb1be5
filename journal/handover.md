# Planned handovers

## Problem

A planned move must pause its region for at most 50 ms. [On one quiet host](long-runs.md) it did, but moves off
[slow machines](separate-machines.md#with-moves-off-slow-nodes) took up to 74 ms, and under the 5% packet loss of `soak.toml` up to 321 ms.
The pause was a chain of seven messages and four syncs. The old leader, which is the slow node, had to run in the middle
of it, and a lost message waited for a timer of 100-200 ms.

| Step | Before | Now |
|---|---|---|
| The last record, with the field checkpoint | Message, sync, acknowledgement to the old leader | Message |
| `MsgTimeoutNow` | Message | In the same packet. It names the last entry, and the successor waits for that entry. |
| The successor's vote | Sync | In parallel with the next row |
| Another vote | Message, sync, message | The same |
| The new term's first entry | Message, sync, message | The same |

Five messages and two syncs remain, none of them at the old leader. Where a sync takes longer than a message, the voter is
still syncing the last record when the request arrives, which makes it four messages and three syncs. Both ends retransmit every
2 ms, at a slowly growing interval and for at most 1 s. A node that shuts down stays until it has heard from the new leader.

The directory's group, and a leader that had to hand over while it still proposed, at first kept the earlier sequence. That was a second
mechanism for one job. Such a leader now reports the loss of its leadership first, which ends its proposals, and then uses this one.

## Safety

Raft's rules for voting and committing are unchanged. There are four differences.

1. **`MsgTimeoutNow` leaves before the last record commits.** It only starts an election, which is safe at any time. If the
   successor lacks a committed entry, it loses. The entry that the message names serves only to avoid a rewind.
2. **Messages are repeated.** The network may duplicate any message. A repeated append is built by `raft` from the current log.
3. **Messages are deferred.** The old leader defers a newer term until its log has committed, for at most 100 ms, so that it answers
   its last commands and reports arrivals. The network may delay any message, with one exception: none may cross a fence.
   Every deferred message is therefore dropped when a peer's new incarnation is accepted.
4. **Vote requests leave before the candidate's term, vote and last entries are durable.** The candidate processes no vote
   response until that sync has ended. This rule applies to every candidate, and has no timeout.

For the fourth, let C request votes in term T.

- If C's sync ends, C counts its votes in the same durable state as before. Voters only saw the request earlier.
- If C stops first, it has counted no vote and sent nothing as a leader. A response cannot reach its next incarnation, because it is
  bound to the session. What remains is voters in term T whose vote is spent, as after any failed election. The log that C advertised may
  be lost, but it only decided whether those unused votes were granted.
- Rejoin needs this: a voter V that forgets a vote which was *counted* must adopt a term of at least T. V reads C after C has fenced it.
  If that incarnation of C campaigned before the fence, its report has term T, and it is sent after the sync. If an earlier incarnation
  counted the vote, T was durable on C, and V's is the one disk that may be old. Otherwise the vote was never counted, and V may vote again.

The wire format is unchanged. The named entry uses two fields that `MsgTimeoutNow` left at zero, and zero names no entry.
An older successor ignores them and campaigns at once. On one connection the record precedes the request, so it can lack the record only
after a reconnect; it then loses, or the region rewinds as in a failover.

## A request that outlived its handover

At first a leader whose successor did not answer resumed in the same term. A successor that had been paused for 400 ms then read the old
`MsgTimeoutNow` and deposed it, which rewound 15 ticks of interior flow. The earlier sequence had stepped down on sending that message.
Stepping down at the timeout prevented the rewind, but paused the region for 289 ms. The leader now campaigns for the next term at once,
which makes the request stale, and resumes after 110 ms instead of 157.

## Each change

These figures are in virtual time. "Lossy" is 2,000 handovers with 5% packet loss, 1-5 ms per message and 25 ms more for one packet in ten.
"Quiet" is one handover with 3 ms per message and per sync.

| Variant | Lossy: p50, p99, maximum, ms | Above 50 ms | Quiet, ms |
|---|---|---|---|
| Before | 29, 222, 382 | 477 | 33 |
| Now | 18, 35, 48 | 0 | 21 |
| Retransmission after 100 ms | 20, 159, 317 | 246 | 21 |
| Vote requests after the candidate's sync | 18, 34, 53 | 1 | 24 |
| The old leader accepts the new term at once | 17, 31, 43 | 0 | 21 |

The last variant is faster, because the old leader's vote and acknowledgement can replace lost ones. It was rejected: the commands in the last records
were then answered as duplicates by the new leader, and their arrivals had no event. An interval of 3 ms instead of 2 gave a p99 of 36 ms instead of 33 in another sample.

Shutdowns under the same loss needed two more changes. Of 1,000:

| Version | Above 50 ms | Longest, ms |
|---|---|---|
| The node exits on seeing the new term | 21 | 466 |
| It stays until it hears from the new leader, for at most 100 ms | 9 | 624 |
| A follower that has just missed an append may be the successor; there was none in six of those nine | 1 | 53 |
| Retransmission every 2 ms instead of 3 | 0 | 50 |

## Real processes

"Before" is `d50efbc` and "after" is `9ed0661`, which also has unrelated changes of the I/O path. Every run passed its checks.
Cells are the p50, p90 and maximum in ms, from release to acquisition.

**Separate machines.** A 30-node variant of `zirconia.toml` ran for 20 s on 31 one-core virtual machines with a round trip of 2-3 ms, alternately.
Four leaders were stopped for 8-35 ms about every 100 ms, so that the directory moved their regions. Each run had 17-30 handovers.

| Seed | Before | After | Border p99 before, ms | After |
|---|---|---|---|---|
| 51 | 11.6, 26, **69** | 9.3, 22, 25 | 17.9 | 19.2 |
| 52 | 15.0, 34, **51** | 8.5, 18, 28 | 15.9 | 20.0 |
| 53 | 13.5, 37, 39 | 11.4, 29, 32 | 19.6 | 18.8 |
| 54 | 12.3, 25, 38 | 8.1, 17, 26 | 18.0 | 22.4 |
| 55 | 12.1, 25, 30 | 8.1, 21, 21 | 16.5 | 19.7 |
| 56 | 15.2, 42, **71** | 8.2, 23, 24 | 19.0 | 19.5 |
| 57 | 10.3, 32, 39 | 12.6, 22, 47 | 18.5 | 22.7 |

The 84 handovers off a stopped node took at most 32 ms. The border p99 of these short runs is 2 ms worse, probably because the moves
[start a second later](placement.md#a-delay-of-the-whole-cluster). The 200-machine run was not repeated.

**One host, loaded by other work.** The world of `soak.toml` ran for 65 s while each node was restarted once. Both builds ran at the same time, on four vCPUs each.

| Conditions | Seed | Before | Above 50 ms | After | Above 50 ms |
|---|---|---|---|---|---|
| The soak's `network_degradation` throughout; a shared disk | 11 | 32, 177, 367 | 56 of 164 | 18, 34, 48 | 0 of 131 |
| | 12 | 36, 161, 272 | 53 of 169 | 16, 28, **73** | 5 of 135 |
| | 13 | 32, 148, 378 | 33 of 144 | 15, 23, 39 | 0 of 129 |
| Four nodes stopped as above; 3 ms round trip, 1 ms syncs | 31 | 16, 23, 59 | 1 of 167 | 13, 36, **62** | 2 of 163 |
| | 32 | 16, 29, 63 | 1 of 146 | 13, 23, 41 | 0 of 160 |
| | 33 | 17, 30, 58 | 1 of 161 | 12, 20, 44 | 0 of 156 |

On tmpfs, the degraded runs of `55c33b6` had no miss in 1,029 handovers (eight runs, maxima of 30-41 ms), and those of `d50efbc` 179 in 621 (four runs, 403-673 ms).

The five misses of seed 12 include four regions of one shutdown, whose cause was not examined. The two of seed 31 were a shutdown whose successor was
a stopped node: the successor is always on the critical path. The separate-machine workload on this host, with no network delay, showed no gain in three
alternating pairs: maxima of 13, 19 and 22 ms before, and 21, 37 and 31 ms after.

**Soak.** Three runs of `a2ad7b9` had 1,483 planned handovers outside faults. One missed, with 61 ms, in the run on the shared disk. It went to a node that had restarted
5 s earlier on a corrupt log, and was not examined. Only four handovers fell into packet loss, against 60 before, and took at most 5 ms.
With fewer moves, nodes 6, 7 and 8 also still formed a replica set when the schedule cut off two of them, so their regions had no quorum for those 6 s.

**Mixed versions.** Twelve nodes alternated between the two builds through a rolling restart, with and without the degradation. Both runs passed.
Without it, each of the four combinations of leader and successor paused for at most 17 ms.

**Simulation.** Before `cbe47b3`, no seed failed of 400,000 to 449,999, nor of 1,600 schedules that restart or roll back voters within milliseconds of a handover.

## The remaining misses

The misses on the shared disk were blamed on that disk. A temporary build logged each stage of a handover, each lock hold above 4 ms and each sync above 5 ms. Separate
processes logged their own slow synced writes and late wake-ups. The runs were those of 65 s with packet loss, on the shared disk of a loaded host. There were three causes.

### Huge page faults

In the first six runs, 32 of 778 handovers missed. None overlapped a disk stall for more than 11 ms, but all overlapped lock holds of 10-40 ms: in the old leader's checkpoint,
in the followers, and in `Leadership::new`, whose median is 0.2 ms. This virtual machine returns free memory to its host. A probe's first write to a huge page took 0.2 ms if
the page had been used recently, and 10-11 ms otherwise. A young heap takes two or three such faults in turn.

| Variant; pairs ran at once | Above 50 ms | p99, ms | Lock holds above 8 ms, per run |
|---|---|---|---|
| No huge pages | 0 of 385 | 43 | |
| No purges | 5 of 395 | 50 | |
| A thread allocates, writes and frees 7 MiB every 0.5 s | 0 of 388 | 36 | 32-85 |
| Without it | 6 of 390 | 52 | 115-152 |
| Adopted: 6 MiB every second, of which a third stays allocated so that none is purged | 1 of 534, the next cause | 34 | 19-55 |
| Without it | 1 of 525, a disk stall | 41 | 52-107 |

The thread adds 7 MiB to a node. On `exchange_only.toml`, whose heap grows throughout, it used 0.1-0.3% of the CPU samples in three runs and 1.3% in a fourth; those should mostly be faults that
another thread would take. Six pairs on the loaded host, with all changes of `bfe7cdf`, used 0.90-1.04 cores before and 0.90-1.00 after, with means of 0.954 and 0.964. That cannot resolve 1%.
A reserve that only a handover frees was not built, because a follower allocates before it knows of the handover.

### A lost acknowledgement without the third replica

One election took 42 ms with no stall, while the third replica was restarting. The old leader's vote is then required, and it defers that vote until its last entry commits. The
successor acknowledged that entry only once: after its campaign begins, it answers a repeated append with the newer term. A lost acknowledgement thus cost the whole deferral of 100 ms.

The candidate now repeats the acknowledgement with its vote requests, once its log is durable. It does so only if its log ends with the named entry of the old term, so the
message duplicates one that it has sent. In virtual time, 2,000 lossy handovers with one replica down gave:

| | p50, p99, maximum, ms | Above 50 ms |
|---|---|---|
| Before | 23, 131, 412 | 167 |
| After | 21, 38, 45 | 0 |

No simulator seed failed of 560,000 to 589,999.

### Disk stalls

With both changes, 17 of 1,037 handovers missed on the shared disk, in three of eight runs, and none of 1,050 on tmpfs. For 77-96% of each missed pause, the separate process's synced write
was blocked too, and no lock hold overlapped. In the three episodes that were listed in full, the syncs of all 12 nodes waited together, so no region committed. Twelve misses were one shutdown during
consecutive stalls of 60-100 ms, and took 158-575 ms. Both sets used the logging build.

Three soaks of `bfe7cdf` had no miss in 1,412 planned handovers outside faults. During faults, one region was released and resumed on the same node after 103 ms, while a wiped node was down; that was not examined.
Other pauses above 50 ms fell into one-way partitions.

## Not built

| Option | Why not |
|---|---|
| The old leader requests the votes for its successor, saving a message and the third sync | A voter would vote in a term that no candidate has entered, which rejoin cannot read from anyone. An older successor would also count that vote without checking its own log. |
| Ticking before the new term's first commit | The host would resume two messages earlier, but no frame or reply would leave sooner. |
| A field checkpoint, or the successor's state, before the pause | The checkpoint's cost is the comparison of all cells, which the last one needs again. The state needs a new message, and its share of the remaining misses is unknown. |
