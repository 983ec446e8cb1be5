# Large regions beside small ones

## Problem

Nine regions of 1024 x 1024 cells and 6 quantities ran the built-in planet at 0.2 Hz on four nodes, beside four tiny regions at 60 Hz.
The tiny regions' commands, normally 2 ms, took up to 321 ms. In 15 s without any fault, 36 holds of the lock exceeded 32 ms.

## Options

| Option | Result |
|---|---|
| Prepare only a checkpoint's column on another thread | Dropped after a profile: the planet's exact sources cost more than its checkpoints |
| Apply a record in slices | Not built. Readers would see half a record |
| Lend the whole state to a thread | Not built. A leader needs it for its frames, so its ticks would stop |
| Hold every state in an `Arc` | Not built. It adds a cache miss to each commit of every small region |
| **Clone the state, apply the backlog to the clone in a job, and swap** | Columns are shared, so the clone costs only the accounts. The job copies each column that it writes |

## Each step

These are single runs of 15 s without faults, on 8 cores of a loaded machine and a RAM disk, so the maxima are noisy.

| Change | Command p99, ms | Maximum, ms | Holds above 32 ms |
|---|---|---|---|
| Before | 45 | 244 | 36 |
| Jobs | 37 | 181 | 7 |
| And a tick thread for short ticks | 27 | 146 | 9 |

We had assumed that the lock was the whole stall. But the node had one tick thread, and a small region's tick that shared a batch with a large
tick was replicated only after it. The scheduler now flushes before a long tick, and keeps one of its threads from them.

A last change reserves room behind a large record in packets and log buffers, which were otherwise copied again for the next few bytes.
Its gain was not measured by itself. [Performance](../docs/performance.md#large-regions) has the figures of all three together.

## What stands in the way of 25 ms

A record here has about 10 MB. The longest runs of an I/O thread, 10 to 21 ms, zero fresh pages and copy it into packets and the log.
Small records then wait behind it in one connection and one sync. A received snapshot is still decoded under the lock.
The next step would split a large record into parts that interleave with other groups' entries.

## A million values per region

`million_values.toml` writes half the bytes of 0.3.0, not a third. Covers and rewindable sources remove the checkpoints of every tick. By our
estimate, the rest is the checkpoint of each second: 36 million noisy values on three replicas, at about 2 bytes each.

## Simulation

A third of the random seeds give every record a job on two of three nodes. With the snapshot jobs' mean of 40 ms, 6 of 240 seeds never answered
their commands: a leader waits for a job per record with commands, so it fell behind 60 Hz. With a mean of 2 ms and the same maximum of 200 ms,
those six and 500 further seeds passed. A real region whose every tick has both commands and a large checkpoint is limited in the same way.
