# Checkpoints

Times are for one tick over all three replicas, on one core and without I/O, from
`cargo bench -p zinc-flux-ledger`. The 32-vCPU EPYC host had other load, and one binary varied by a
factor of two over time, so variants ran side by side. Byte counts do not depend on load.

[Overdrawn cells](overdrawn-cells.md) have since replaced the margins, the balance check and the rollback described here.

## Problem

A record must hold a tick's sends atomically with its cells. Logging every changed cell costs
O(area), although only the border matters to other regions.

## Every tick against deferred

| Shape | Field checkpoint | Record bytes | Microseconds, each run |
|---|---|---|---|
| 64 x 64, 12% of cells change | Every tick | 9,215 | 253, 279, 284 |
| | Once a second | 2,633 | 96, 126, 158 |
| 256 x 256, 0.4 random fluxes per cell | Every tick | 383,748 | 3,958 |
| | Once a second | 16,754 | 1,703, 1,928, 2,344 |

Deferred is the default, and `field_checkpoint_interval_ms = 0` selects the other side. The price is
that a failover rewinds up to one interval of interior flow.

The interval is counted in ticks, so the ledger needs no clock. Each region and checkpoint group has
its own phase. A region at 1 Hz or slower checkpoints in every tick and gains nothing.

## Lazy settlement of border cells

The first version wrote each transfer to its lane counter and its border cell, in the leader's logged
copy and in three replicas. I expected 3 to 6 microseconds per copy and measured 25. A 64 x 64 region
has 840 cache lines of border cells, and none is still cached when its next tick starts.

Now a transfer changes only the counter. `applied - sent` is folded into the cells at checkpoints and
markers, and into a copy for a read. The leader tracks how far its border cells are from zero and from
overflow, and settles early only when its debits or its credits could cross the respective margin.

This took a tick from 234-259 to 153-184 microseconds. The commit also added the first AVX-512
kernels, and the two were not timed apart. With nine regions, whose state is mostly cached, the commit
gained nothing (90 against 90), so the gain is from avoided misses.

The cost: a replica checks the balance of every record, but notices a send that overdraws its cell
only at the next checkpoint or marker. The leader prevents such a send before proposing it.

## Balance check

A write that is valid for a live value may overdraw the logged one until a checkpoint later in the same
record repairs it. Logged values therefore wrap. Each wrap changes the true column sum by 2^64, and a
record balances if those changes and the checkpoint differences cancel. An overdraft and an overflow
in one column also cancel, so the leader checkpoints after any wrap, not only after a net imbalance.

## Rollback and markers

Bulk writes are wrapping additions, so a rollback reads the open record and subtracts them. Only
interior fluxes and commands keep an undo log.

A cut marker is an entry, not a record of its own. The cut is the state at that entry, and the record
commits atomically, so the result is the same and a marker can share a tick's sync.

## Key table

A full table of 262,144 keys is most of a crowded region's snapshot. Fixed 32-byte rows replaced
field-by-field encoding (one run each):

| | Bytes | Encode | Decode | New leader |
|---|---|---|---|---|
| Field by field | 8.1 MB | 34 ms | 68 ms | 39 ms |
| Rows | 9.7 MB | 19 ms | 21 ms | 13 ms |

Encoding still blocks the caller for that long. A table of immutable, shared chunks would avoid it and
has not been built.
