# One log for entries and snapshots

## Problem

A node holds tens to hundreds of replicas and commits at 60 Hz. Syncs cost more than bytes, 1,000 nodes
must fit on one disk, and a snapshot must never be out of step with the log.

## Decisions

| Question | Rejected | Chosen |
|---|---|---|
| Snapshots | A file per group: two more syncs each, and an ordering protocol with the log | Records in the log, in paced chunks |
| Segment order | By file name: a rename and a directory sync on the commit path | By the log position in each batch |
| Torn or corrupt | Stop at the first bad batch: silently drops acknowledged data | Scan every sector; a valid later batch proves corruption |
| No free segment | Wait for one | Extend the current file |

These were reasoned, not built twice. Truncating a recycled log does not give an old disk: a group's
older snapshot may be overwritten while its newer one lies behind the damage. Such a group is dropped and
replaced. The same holds for node values, which was missed at first: the simulator found a cached
directory view with its version but without its regions.

## Write path

`cargo run --release -p zinc-flux-storage --example write_latency -- DIR BYTES COUNT`, one writer, ext4 on
a shared 32-vCPU host, three alternating runs. Cells are the ranges of p50 and of p99, in ms.

| Batch | Zero-filled, direct (chosen) | Zero-filled, `fdatasync` | Direct, extending one file |
|---|---|---|---|
| 4 KB | 0.12-0.14; 0.46-0.54 | 0.14-0.19; 0.42-0.68 | 0.25-0.32; 0.42-0.52 |
| 64 KB | 0.22-0.23; 1.0-1.3 | 0.21-0.23; 2.3-2.7 | 0.29-0.39; 0.55-0.70 |
| 1 MB | 0.78-0.84; 2.5-4.0 | 0.81-0.97; 3.9-5.0 | 0.57-0.88; 1.3-2.9 |

Recovering a full 16 MiB log took 38-136 ms.

## Zero-filling writes each byte twice while the log grows

The disk metric counted only batches, and showed 69 MB/s for `large_regions.toml`. With zero-filling
counted it was 126 MB/s, above the 120 MB/s target, because the log grows for most of that short run.
Three alternating 10 s runs per variant, on a loaded host, so that only the byte counts are precise:

| Skip zero-filling | `large_regions`, MB/s | `exchange_only`, MB/s | `exchange_only`, CPU against "never" |
|---|---|---|---|
| Never | 126-138 | 122-140 | |
| When batches average 64 KiB | 71-72 | 65-67 | 6-10% more in every pair |
| When most bytes are in batches of 512 KiB (chosen) | 71-77 | 121-130 | No increase |

The second threshold was chosen after seeing these two workloads. Once the log has reached its limit,
segments are reused and the variants behave alike.

## A failed sync leaves a readable batch that is not on disk

Without direct I/O, Linux marks the pages of a failed sync as clean and keeps them. The next process read
such a batch, synced the file without effect, and appended to it. A later power loss left a hole in the log,
and every batch behind the hole was lost. The simulated disk had retried failed syncs, so no test saw it.

| Option | Result |
|---|---|
| Drop the file's cached pages before recovery | Advisory, and without effect on ZFS and macOS |
| Rewrite the last batch in place | Writes to sectors that may hold acknowledged data |
| Append a copy of the last batch at each start (chosen) | One write per start. Positions are independent of offsets, so the format is unchanged |

## Sector size

`statx` reports the alignment of direct I/O only on some kernels and file systems, and every implementation
of the file system trait would have to forward it. The writer instead writes one sector behind the end of the
log, and doubles its size while the device refuses. Padding only on disk would have kept the format, but
positions would then count a quarter of the bytes of small batches, and the size limit would not bound the files.
