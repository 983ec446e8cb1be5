# Overdrawn cells

## Problem

A write that overdrew a logged cell forced a checkpoint of its whole group. Rivers and wind do that in nearly every tick,
so the log cost O(area). The example host took 5.2 times the CPU of plain arrays, 24 MB/s and 6 times the memory.
[Partial checkpoints](drained-borders.md) had halved the bytes and saved no CPU.

Figures are from a loaded 32-vCPU Xeon at 2.8 GHz, with the compared variants running side by side, unless stated.

## Decision

Logged cells may be negative while the logged total is exact, and a new leader repairs them. The earlier entry rejected this
because followers could no longer check overdrafts. They still can: a wrapped cell changes the column's sum by 2^64, so a
checkpoint that restores the exact total leaves no cell out of range, unless an overflow cancels an overdraft.

| Step | Example host: CPU ratio, MB/s, memory ratio |
|---|---|
| Before | 5.2, 24, 6 |
| Overdrafts, sparse columns and the encoding of differences between neighbors, not timed apart | 2.8, 1.9, 1.4 |
| Undo in 16-bit digits | 2.5, 2.0, 1.5 |

On an otherwise idle 32-vCPU EPYC, three alternating runs of `dbcc65a` and `ddccf8c` gave CPU ratios of 5.8-6.0 and 2.2-2.4, and
with sunlight 8.7-9.5 and 2.0-2.2. Those commits also differ in the commit path.

Three points differ from the first proposal:

| Proposal | Built | Reason |
|---|---|---|
| Overdrafts in a sparse table | A replica keeps the checkpoint, the exact writes since, and its lane counters | A transfer then writes no cell on a replica, and an overflow needs no forced checkpoint |
| Every cut waits for a checkpoint | Only exports and backups do | An audit reports totals, which every record logs |
| A small difference checkpoints its group | It checkpoints one quantity | A conveyor would otherwise checkpoint the heat of its group in most ticks |

## Repair

Misplaced matter, in ticks of outflow, when the leader fails just before a checkpoint of a 60-tick interval:

| Debit from | Steady river | Varying river | Lake |
|---|---|---|---|
| The nearest cells (Python model) | 59 | 75 | 57 |
| The whole column, in proportion (Python model) | 57 | 71 | 24 |
| Credits since the checkpoint, then cells that fell in the previous one (built) | 0.0 | 18.6 | 0.9 |

Removing the first of those two steps keeps all three scenes within their test's limits, because an inlet also falls in every
checkpoint. It matters for an inflow that begins after the checkpoint.

## The pending difference

A copy of the logged column costs nothing per move, but doubles the memory and a checkpoint scans it. A list of moves costs
a store per move, and nothing for a quiet field. Each field uses the list until it would exceed half a column.

## Undo

A tick can be rolled back, so each bulk write is saved. That copy was 12% of the example host's CPU, and more than the
write itself. Times are microseconds for two quantities of 256 x 256 cells, from `cargo bench -p zinc-flux-ledger -- stencils`.

| Option | Result |
|---|---|
| Deltas as their significant 16-bit digits, per 256 cells | Kept. The write and its undo fell from 21% to 15% of the example host's CPU |
| For a call with a flux per two cells or more, the column's differences instead of the fluxes | Kept. 1,640 to 960-1,150; no change at 64 x 64 |
| Copying each flux inside the loop that applies it | No gain at 256 x 256, and 54 against 38 at 64 x 64: the loop became bound by its stores |
| Software prefetch of the fluxes or the column | No gain |

A host that passes one row of fluxes per call still pays for the copy, 1,700-1,950.

## What else was tried

| Option | Result |
|---|---|
| No loading of busy columns at the start of a tick | 45 fewer lines, and 10% more ledger time for Zirconia's shape. Not kept |
| Backlogs as large as a region's lane counters, for `sparse_thin` | Applying transfers fell from 11.2% to 8.6% of the CPU. `07c4874` has it, and it was reverted |

## Why `sparse_thin` costs more than twice `six_quantities`

It takes 1.47 cores against 0.29 on that EPYC. Its 256 columns are full, and only their changes are sparse. It has as many transfers and fluxes, but per 60 Hz region:

| | `six_quantities` | `sparse_thin` |
|---|---|---|
| Cells and lane counters, per replica | 0.2 MB, which a level 2 cache holds | 9.4 MB |
| Calls of `send` per tick | 36 | 1,536 |
| Encoded vectors per tick | 36 | About 340, for 380 transfers |
| Changed cells per checkpoint | 25,000, because changes coincide | 160,000 |

Each tick writes about 4,400 scattered cache lines on the leader, and each checkpoint most of the 8 MB of cells on three
replicas. At 25 ns per overlapped miss and 8 GB/s, those alone are 0.18 cores over the 19 fast regions, and the checker's digest
of all lanes another 0.07. No function takes over 9% of the profile. One list of lanes per link and tick, in place of a vector per
quantity, and acknowledgements of changed rows only, would address about a quarter of it.
