# Snapshots off the node's lock

## Problem

A backup of 100 regions of a million values delayed commands by up to 1.05 s. A node encoded each snapshot under its lock, and a
leader whose marker waited for its turn took no commands.

## Design

| Option | Verdict |
|---|---|
| Clone the state, and encode the clone | Not built: a clone allocates for each account, so it would hold the lock no shorter than encoding them |
| Encode accounts, keys and links at once, and share the columns with a job (chosen) | No time per cell under the lock |
| Encode a cut only when it is downloaded | Not built: the next checkpoint would copy every shared column under the lock |
| Let commands pass a waiting marker (chosen) | Only messages from other regions must follow the marker |

The same jobs encode the snapshots that compact the log or go to a follower. Below 512 KiB a snapshot is encoded in place.
In the simulator, every second node runs all its snapshots as jobs that take up to 200 ms and finish in any order.

## Results

`clients/python/benchmarks/backup.py` runs the built-in planet with 100 regions of 256 x 256 cells on three nodes. The host had 32 otherwise
idle vCPUs, and each backup took 0.2-0.3 s.

| Slowest command, ms | Without a backup | During a backup |
|---|---|---|
| `256d7e3` | 32, 36, 34 | 40, 28, 34 |
| `90162f1`, with snapshot jobs | 14, 13, 15 | 49, 23, 52 |

A backup adds 10-37 ms to the slowest command, so the target of one frame is missed, and commands during a backup are no faster than
before. This world does not reproduce the delay of 1.05 s, whose world was not run again. Ticks were not measured.

A profile on a loaded host shows about 80 ms of encoding per node and backup on the snapshot thread. About 35 ms stay under the lock, in paced steps:
the marker's field checkpoint, the audit's sums, and the capture. A region with very many accounts, or with a million cells, still
holds the lock for longer than a frame.
