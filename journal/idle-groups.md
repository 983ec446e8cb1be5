# Idle groups

## Problem

The target is 60,000 regions of 8 x 8 cells at 0.1 Hz on five nodes: a start in 30 s, under 0.1 cores per node, no election without a fault,
and pauses under 1 s after a kill. At `25b7f8d`, 12,000 regions took 0.11-0.21 cores per node, and 60,000 did not start in 100 s. Every report,
periodic check and round visited every group under the node's lock. Holds then outlasted the failure detector, and each suspicion started thousands of elections at once.

## Design

[The architecture](../docs/architecture.md#idle-groups) lists the mechanisms. They follow three rules.

- A group is visited because it changed or its timer is due. Debug builds compare each index and report with a full recount.
- Work for all groups is sliced, and busy groups go first. A peer change is logged once, and a replica applies it when a sweep, a message or a request reaches it.
- What must read every region runs on another thread. The job takes the directory's state, and its inputs wait, so nothing is copied or shared.

## Measurements

Single runs on eight cores of a loaded host, whose cache and disk were shared. Node 0 holds a replica of every region, because five nodes form two replica sets.

| Step | Start, s | Result |
|---|---|---|
| `25b7f8d` | None in 100 | |
| Indexes, sweeps, role digests and reports of changes | 28.5, 39.4 | Rounds held the lock for 128-256 ms per second, and an audit stalled commands for 1.2 s. One start had 15,000 needless elections |
| Directory jobs, an audit window, incremental views, batched handovers, a linear log checkpoint | 19.6, 20.5, 25.5 | No election without a fault. After a kill, the slowest command took 234 ms. A restart of all nodes did not finish in 60 s |
| Acknowledged slices, and `up` polls less | 24.4 | The restart still did not finish in 40 s |
| Retries wait for their timers, and the release check is sliced | 24.4 | After a restart of all nodes, every region has a leader in about 28 s, and `up` returns in 49 s |

The last build started in 18.3 s in another run, and idled at 0.12-0.13 cores per node, and 0.20 on node 0. After a kill, the slowest command took 297 ms.
A restarted node was ready in 4.4 s.

| Operation | Time, s | Slowest concurrent command, ms |
|---|---|---|
| `audit` | 2.5 | 35 |
| `status` (27 MB of JSON) | 0.4 | 12 |
| `backup` | 13.3 | 88 |
| `export` | 13.5 | 57 |
| The dashboard, with the whole map | | 57 |

## Wrong guesses

- That slicing the timers bounds the retries. A replica that handled a message also noticed its expired timer and retried, so thousands of rejoins and
  campaigns kept each other going, each too slowly to finish. Retries now compare with the time of the timer queue. A window of eight unacknowledged
  slices came first and did not suffice; whether it is still needed was not measured.
- The directory's rounds were not the largest cost of a failback. Half of the CPU redirected links, because each route change scanned every leader.
- The log's checkpoint was quadratic in the groups, which showed only at this size.
- Sliced timers made one handover in 9,000 take 51 ms instead of at most 46. Retrying after 1 ms instead of 2 gives 45.

## The roofline

A node runs 1,200 ticks per second, each on a region that has left the cache. Assuming 25 µs for a cold tick, and 60 wake-ups per second, that is 0.04 cores.
The loaded host measured 0.12-0.22. The profile has only the ticks, and a quarter of it is the kernel's wake-ups. Fewer frames on nodes without fast regions would save that quarter.

## What is left

- `node check-restart` and `status` without the directory make each node encode all its groups under its lock, for about 0.25 s.
- A start, a shutdown, a snapshot of the directory and the copy of a changed view also visit every region under the lock.
- A replica takes about 20 KB, for 512 bytes of cells. Nodes use 0.75-1.5 GB.
- After a kill, a region without requests waits up to 4.8 s for its election, and the repair takes over 20 s.

## Zirconia

The guess was that its idle nodes cost CPU. At `25b7f8d`, 171 idle nodes took 0.10 of 3.13 cores, and 22 busy ones 3.02, so making nodes sleep could gain 3%.
The cost is per frame of a busy node. Packing twice as many fast regions onto a node halves those nodes, and doubles what one failure pauses.

These are single runs of 4+6 s on eight shared cores, which vary by about 5%. All but the first also commit commands at the midpoint of a frame.

| Variant | Cores | Syncs/s | Border p99, ms | Command p99, ms |
|---|---|---|---|---|
| `25b7f8d` | 3.12 | 2,748 | 10.3 | 33.1 |
| `max_fast_region_count = 6` | 4.15 | 4,961 | 12.2 | 21.6 |
| 12 (chosen) | 3.38, 3.53 | 3,683, 3,679 | 11.1, 11.4 | 20.6, 21.6 |
| 18 | 3.44 | | 14.8 | 24.5 |
| 12, `busy_tick_count = 1000` | 3.37 | | 10.0 | 19.8 |
| 12, `sync_merge_delay_us = 0` | 3.53 | 4,540 | 8.9 | 19.6 |
| 12, `frame_poll_interval_ms = 0` | 3.32 | 3,665 | 8.0 | 19.5 |
| 12, `rate_matching = false` | 4.10 | 3,718 | 30.5 | 38.9 |

Rate matching pays. The frame phase saves a fifth of the syncs and no measurable CPU. Deferred polling and `busy_tick_count` gain nothing here.
None of the three is deleted yet: single runs on a shared host do not justify it, and the frame shift is part of the host API.
