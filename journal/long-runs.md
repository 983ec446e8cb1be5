# Long runs: planned handovers, memory and disk

## Problem

`soak.toml` missed two targets. Of 1,340 planned handovers, 18 paused their region for more than 50 ms, and memory and disk use
grew by 10% and 5% between minutes 20 and 30. [The first measurements](#first-measurements) did not find the causes.

A temporary build logged each stage of a handover, each lock hold above 5 ms, each sync above 8 ms, the log's limit, the
contents of each snapshot and the allocated bytes. "Before" is `8ce98e4`.

## Why handovers were slow

| Cause | Evidence | Change |
|---|---|---|
| A new leader's state needs new memory | Creating one leadership took 0.1-1 ms or 8-10 ms, and once 41. On these virtual machines, a probe touched 2 MiB in 9 ms as a huge page and in 1.2 ms as small pages. A restarted node's heap is still growing. | No region goes to a node within 5 s of its restart. A snapshot is allocated once instead of by doubling. |
| The failback delay counted from the failover | Regions returned 0.7-3 s after the restart, when snapshot installation had just held the lock for 30-50 ms at a time. | The same 5 s |
| Simultaneous handovers each wait for all | Five regions took 32-38 ms together, of which the last 7 ms were their takeovers in turn. | One handover per 25 ms |
| A lazy successor gets the last record only after its commit | One more sync in turn: 14 against 11 ms in virtual time | Both followers become eager first. |
| A shutdown ran on the signal thread | Two of its field checkpoints took 9 ms each, the cost of a huge page, and the thread had no allocator pages. | An I/O thread runs it. |
| A node that resumed from an 8 s pause counted as ready | It was still installing snapshots. One transfer timed out after 100 ms, and two were abandoned. This appeared only in the first run with the changes above. | The region ticks until the successor acknowledges a recent entry, and the 5 s also follow unreachability. |
| The shared disk stalls | All 12 nodes had syncs of 40-70 ms at once. | None, except that a handover waits up to 2 s for a prompt acknowledgement. |

The changes were measured together, except where the table gives a figure. A variant of 185 s has three times the commands and
nine wipes, rollbacks or rolling restarts of 60 Hz leaders. Each pair ran at the same time on eight vCPUs and tmpfs, beside one or
two other runs. Cells are p50, p90 and the maximum in ms, for 52-75 handovers.

| After | Seed | Moves before | Moves after | Shutdowns before | Shutdowns after |
|---|---|---|---|---|---|
| `3fd7693` | 101 | 4.8, 17, 20 | 2.4, 5, 12 | 13.7, 24, 35 | 9.9, 15, 23 |
| | 102 | 5.4, 15, 26 | 2.0, 5, 15 | 8.0, 28, 41 | 7.5, 24, 27 |
| | 103 | 5.0, 16, 21 | 1.6, 4, 13 | 7.4, 23, 31 | 7.4, 14, 20 |
| `410d186` | 101 | 5.4, 15, 19 | 2.4, 10, 16 | 10.4, 23, 38 | 6.4, 17, 28 |
| | 102 | 6.0, 24, 33 | 2.2, 15, **53** | 7.4, 32, **64** | 8.8, 20, 24 |
| | 103, beside a compiler on the same vCPUs | 10.1, 40, **130** | 3.9, 16, **137** | 10.6, 30, 38 | 13.0, 29, 39 |

[A later change](handover.md) shortened the protocol itself. Not built:

- **Pacing a shutdown.** The host may have stopped ticking already, and pacing would then lengthen every pause.
- **Building the leader's state before the pause** would remove its page faults, which caused the 53 ms above. The successor
  would need a new message.

## Why memory and disk grew

The state itself levels off: the nodes' log limits, six times their snapshots, summed to 717, 731, 755 and 762 MiB in the last
four 5-minute periods. Keys fill in 10 minutes and the busy regions' 2 MiB feeds in about 20. Their neighbors had only 130-1,700
commands after 17 minutes, and keep growing towards 4,096 keys and a full feed. The rest were high-water marks, which each
fault raised on another node.

| Cause | Change | Gain at minute 30 |
|---|---|---|
| Spare segments were removed only above the live size, so a node retained the files of its largest load. When many groups checkpointed together, the same rule removed segments that the next cycle created again. | Files follow the log's limit, in smaller segments. | Disk from 1.58 to 1.31 times the limit |
| After a replay or a catch-up, the entry queues, the event queue and two batch buffers of up to 8 MiB retained their capacity. | They shrink. | Allocated memory from 389 to 317 MiB |

The first removal rule allowed 1.25 times the limit plus two segments. Its test showed a segment being removed and created in
every cycle when one group dominates, because that group's checkpoint adds up to twice its size to the log.

RSS is about 65 MiB per node above the allocated size: 16 MiB of code, and mimalloc's pages for each thread and size class, which
huge pages make wholly resident. After faults, long-lived blocks also pin partly used pages, so RSS reaches its level about
5 minutes after the allocated size. Nothing below was adopted. These are single runs of 215 s with five faults, in two sets of four.

| Allocator variant | Final RSS of 12 nodes, MiB | Default |
|---|---|---|
| A forced purge every 5 s | 982 | 986 |
| Allocating, freeing and purging all free ranges every 5 s | 1,001 | 986 |
| No huge pages, which cost 10% CPU under load ([commit-path.md](commit-path.md)) | 683 | 986 |
| `MIMALLOC_PAGE_FULL_RETAIN=0` | 987 | 971 |
| `MIMALLOC_GENERIC_COLLECT=1000` | 931 | 971 |
| `MIMALLOC_PAGE_RECLAIM_ON_FREE=1` | 972 | 971 |

Two wrong guesses were that mimalloc purged too rarely, and that it never purged a huge page of which only a part had been used.
The first two rows test them.

## Every 30-minute run

Figures are sums over the nodes in MiB at minutes 15, 20, 25 and 30, as medians of the preceding 5 minutes. "Shared" is eight
vCPUs of a host whose disk and CPUs also ran builds, and "own" is a virtual machine with six vCPUs. The first four rows count all
completed handovers in the diagnostic log, those during faults included; the others count release to acquisition in the history,
outside faults other than rolling restarts. Every run passed.

| Build | Machine | Seed | Handovers, above 50 ms, longest | RSS | Disk |
|---|---|---|---|---|---|
| Before | Shared | 17 | 479, 4, 121 ms | 1,042, 1,157, 1,171, 1,201 | 1,020, 1,154, 1,192, 1,155 |
| Before | Own, with minutes of 20-50 ms syncs | 17 | 479, 10, 101 ms | 1,074, 1,197, 1,225, 1,257 | 1,041, 1,155, 1,198, 1,204 |
| A draft of `3fd7693` | Own | 17 | 482, 1, 107 ms, and 2 abandoned | 945, 1,094, 1,091, 1,116 | 869, 953, 998, 1,000 |
| `3fd7693` | Shared | 17 | 470, 2, 112 ms, in a disk stall | 970, 1,086, 1,054, 1,093 | 894, 979, 977, 1,012 |
| `410d186` | Shared | 9041 | 565, 0, 49 ms | 1,127, 1,218, 1,256, 1,216 | 909, 1,000, 951, 1,007 |
| `470f619` | Own | 17 | 493, 0, 25 ms | 1,074, 1,208, 1,138, 1,159 | 909, 1,011, 1,028, 1,042 |
| `470f619` | Own | 6211 | 470, 0, 23 ms | 980, 1,093, 1,106, 1,127 | 919, 1,003, 1,008, 1,043 |
| `470f619` | Own | 7321 | 489, 0, 26 ms | 994, 1,089, 1,103, 1,114 | 923, 987, 991, 1,012 |

The last four also move regions off slow nodes. That rule fires during `network_degradation`: the last three runs had 60 handovers
under its 5% packet loss, of which 18 exceeded 50 ms, and the longest took 321 ms.

## The growth after minute 20

A build of `d50efbc` that logged the parts of each snapshot ran the soak's faults twice, for an hour on tmpfs (seed 8101). Figures are MiB. Snapshots
count each region once; the others are sums over the nodes, as medians of the preceding 5 minutes.

| Minute | 10 | 20 | 30 | 40 | 50 | 60 |
|---|---|---|---|---|---|---|
| Snapshots of the 14 busy regions | 32.97 | 35.37 | 35.42 | 35.43 | 35.39 | 35.44 |
| Snapshots of the other 46 | 4.45 | 5.27 | 6.04 | 6.77 | 7.65 | 8.34 |
| Their feeds | 0.41 | 0.88 | 1.34 | 1.78 | 2.32 | 2.77 |
| Their keys | 0.27 | 0.57 | 0.87 | 1.15 | 1.44 | 1.66 |
| Log limits | 597 | 748 | 751 | 773 | 788 | 795 |
| Disk | 753 | 992 | 1,004 | 1,062 | 1,057 | 1,092 |
| Disk divided by the limits | 1.26 | 1.33 | 1.34 | 1.37 | 1.34 | 1.38 |
| RSS | 1,016 | 1,207 | 1,224 | 1,286 | 1,334 | 1,228 |

The earlier explanation was half of the answer. There are two causes, and neither is a leak:

1. **Retained commands, 1.6% per 10 minutes.** Carries bring 0.2-1.8 commands/s to 24 quiet regions, which must retain 4,096 keys and 2 MiB of feed.
   Three replicas, the limit of six snapshots and the spare segments multiply each byte by 24. At these rates the feeds fill after 3 to 30 hours,
   at a calculated 1,750 MiB of disk.
2. **Segment files approach their bound from below, 4% from minute 20 to 60.** A node creates a segment only when none is free, so its files follow the highest peak of its log, up to
   9/8 of the limit plus two of its largest snapshots and three segments. Restarts begin that approach again.

A run without carries (`9ed0661`, seed 8102), in which no quiet region gets commands, still had 951, 969 and 991 MiB at minutes 20, 25 and 30. The first cause alone was thus a wrong guess.

Nothing was changed, because each remedy costs more than it saves:

| Option | Why not |
|---|---|
| Evicting old commands of quiet regions | It breaks the documented retention. |
| A lower multiple for quiet groups, or a limit by time | Every group is rewritten once per cycle of the log. A node with much quiet state would double its writes and triple its snapshot pauses. |
| Raising the limit in steps, or allocating all segments at once | It flattens a 30-minute curve and saves no byte. |
| Storing feeds and keys outside the snapshots | This is the real remedy for the first cause, and needs a new disk format and a new snapshot transfer. |

Three 30-minute runs of `a2ad7b9` (seeds 8201-8203, in [previous-release-runs.md](previous-release-runs.md#simulation-and-long-runs)) had no disk growth after minute 20. Nothing in the
log's policy had changed, so that is within the variation of placement and no gain. Their RSS rose by 9%, 5% and 3%, which the next section examines.

## Why RSS rose after minute 20

A build of `3d781d9` sampled allocations with their stacks, and logged mimalloc's arena map and the resident pages. Every run had seed 9101, on tmpfs and four
vCPUs of a loaded host. Compilers on the same vCPUs caused moves off slow nodes, in the runs without faults too. Cells are MiB at minutes 15, 20, 25 and 30.
Code adds 206-223 MiB to the anonymous RSS.

| Build | Run | Allocated | Anonymous RSS |
|---|---|---|---|
| Before | Faults | 297, 318, 320, 319 | 765, 851, 839, 840 |
| | No faults | 287, 309, 299, 306 | 780, 920, 932, 923 |
| | Faults, no huge pages | 303, 310, 312, 318 | 520, 527, 556, 558 |
| Feed in chunks | Faults | 228, 224, 231, 237 | 700, 761, 764, **826** |
| | No faults | 227, 230, 232, 234 | 629, 691, 707, 707 |
| | Faults, purges of 64 KiB | 231, 227, 233, 233 | 526, 574, 577, **630** |

Nothing leaks. **A process keeps the RSS of its highest load**, because mimalloc releases only whole huge pages, and one live block pins one. A node
whose replicas had moved away had 7 MiB allocated and 87 MiB resident. Every move raises its target and leaves its source unchanged, and only a restart resets a node.
The faults at minutes 13, 19 and 26 move replicas, so all runs peak there. The window of minute 20 follows a rolling restart and that of minute 30 contains a peak, which accounts for
part of the rise. The product made the peaks and the pinning worse in two ways:

| Cause | Change | Gain by itself |
|---|---|---|
| A feed entry had its own allocation and a 48-byte slot in a queue that doubles. `RegionLeader::new` cloned every entry and dropped the copy, which left a reference count allocated for each. Feeds were 137 of 320 MiB. | Entries share chunks of 8 KiB, and clones share the chunks. | 85 MiB allocated; the table above |
| A replay allocated each entry separately, with peaks of up to 209 MiB that grow with the log. The starting thread's pages for each size class ended up spread over that range. A restarted node then had 86-109 MiB resident for 20-31 allocated. | Entries share buffers, and a snapshot is reserved once. | 417 to 388 MiB |
| | The replay runs on a thread that exits, which frees its pages. | 417 to 388 MiB |

The last two figures are the anonymous RSS of six restarted nodes, in single runs of 178 s with five times the commands. The run with both changes had another placement
and is not comparable.

Wrong guesses were `RecordArena` chunks, which hold 5-10 MiB in all, retained buffer capacities, and that the chunked feed alone would flatten the curve: its run rose by 7% of RSS.

| Not adopted | Why not |
|---|---|
| Purges of 64 KiB (`MIMALLOC_ARENA_PURGE_MIN_SIZE=64`) | They split huge pages, and `khugepaged` refills the holes: single nodes jumped by 20-28 MiB with no allocation. Six runs shared that thread here, so a dedicated machine would lose the gain sooner. |
| Fewer size classes above 10 KiB | Four threads hold a 512 KiB page for each of 12 classes, 20 MiB per node for 1 MiB of data. It is constant after the first minutes, and needs another allocator build. |
| Purging a free huge page of which only a part was ever used | The arena map shows that mimalloc never does, contrary to the guess dismissed above; that test had no large replay. It is 2-10 huge pages per node, and needs a change in mimalloc. |
| A smaller multiple on disk | No new option was found; the table above still applies. |

Three runs of `bfe7cdf` (seeds 9301-9303, in [previous-release-runs.md](previous-release-runs.md#simulation-and-long-runs)) ended at 982, 918 and 980 MiB, against 1,161, 1,083 and 979 before, although the
[prefault thread](handover.md#the-remaining-misses) adds 7 MiB per node. They rose by 2.1%, 0.5% and 4.1% after minute 20. With such a spread, three runs do not prove a smaller slope. No run of this build was longer.

## First measurements

### Memory and disk

`soak.toml` rises for most of its 30 minutes, which does not distinguish a slow warm-up from a leak. A build of `3dfb701`
with a counting allocator therefore ran it without faults, and for an hour with its faults twice (one machine loss), both
on tmpfs. The figures are sums over all nodes in MiB, as medians per 5 minutes, without quarantined logs.

| Run | Measure | MiB |
|---|---|---|
| `0aa3de1`, seed 17 | RSS | 865, 974, 1,024, 1,146, 1,201, 1,244 |
| | Disk | 470, 893, 1,023, 1,134, 1,192, 1,206 |
| `cd85e7e`, seed 6211 | RSS | 860, 975, 1,045, 1,124, 1,145, 1,170 |
| | Disk | 455, 884, 1,079, 1,146, 1,150, 1,220 |
| `a87b54a`, seed 7321 | RSS | 858, 1,003, 1,065, 1,132, 1,134, 1,302 |
| | Disk | 455, 914, 1,046, 1,159, 1,144, 1,197 |
| No faults, 40 minutes | Allocated | 164, 249, 283, 289, 291, 294, 296, 298 |
| | RSS | 781, 905, 1,000, 1,027, 1,026, 1,027, 1,031, 1,040 |
| | Disk | 445, 880, 1,105, 1,124, 1,154, 1,168, 1,166, 1,170 |
| Faults, 60 minutes | Allocated | 178, 269, 335, 357, 370, 382, 384, 366, 372, 375, 399, 384 |
| | RSS | 838, 1,013, 1,042, 1,116, 1,127, 1,213, 1,282, 1,257, 1,291, 1,307, 1,251, 1,223 |
| | Disk | 473, 909, 1,019, 1,119, 1,135, 1,175, 1,177, 1,207, 1,207, 1,204, 1,299, 1,257 |

- The steep rise ends after 10 minutes, the retention time of idempotency keys. The log's limit is six times the
  snapshots, which contain the keys, so the disk follows. The remaining 0.4 MiB per minute without faults fits regions
  with few commands, which retain 4,096 keys of any age; that was not verified.
- The peaks of one node (up to 180 MiB allocated and 276 MiB resident) are short. Those examined coincide with its
  restarts, when it replays its log.
- With faults, the second half hour stays within 7% in memory and 11% on disk, without a trend in memory. Quarantined logs
  add up to 208 MiB to a node, which keeps only one.

### Planned moves

The pause is the time from the old leader's release to the new leader's acquisition, in the histories of the three
30-minute runs above. Moves are the handovers outside any fault: failback and balancing. The disk was shared with other work.

| Run | Moves: count, p50, maximum | Rolling restarts | Above 50 ms |
|---|---|---|---|
| Seed 17, beside the 1,000-node simulation | 280, 4.7 ms, **69 ms** | 166, 6.0 ms, 15 ms | 5 |
| Seed 6211 | 278, 6.6 ms, 42 ms | 170, 8.9 ms, 23 ms | 0 |
| Seed 7321 | 277, 7.9 ms, **56 ms** | 169, 9.0 ms, **150 ms** | 13 |
| `5786e29` for 410 s on eight free vCPUs, with three times the commands and 32 kills or rollbacks of a 60 Hz leader | 127, 8.7 ms, 39 ms | | 0 |

The 18 slow handovers were three events:

- Nine regions at 130-150 ms: the commits of all busy nodes stopped for about 150 ms, from 100 ms before the handover. The
  host or its disk stalled.
- Five regions at 60-69 ms and four at 56 ms: failbacks to a node that had restarted 3 s earlier on an old disk, and 1.3 s
  earlier on an empty one. Other nodes committed normally, so the target was slow, probably with the end of its
  catch-up. The last row tried to reproduce this and did not, and no fix was made. A failback that waits some seconds
  after a restart is the first thing to try.

`max_region_pause_ms` of a rolling restart reached 172, 52 and 247 ms in the three runs, because it also counts the slow
commits of every other region.
