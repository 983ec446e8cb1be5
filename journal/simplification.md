# Removed optimizations, and one commit path

## Problem

A transfer passed through about 60 files, a record could commit in four ways, and the methods of `RegionHost` and `Leadership` were
spread over files that imported each other. Several optimizations were estimated to gain under 3% each.

## What each removal cost

Seven builds ran `exchange_only.toml` at the same time on an otherwise idle 32-vCPU host, each on four vCPUs and on tmpfs, with 12 s
of warm-up and 15 s of load, five times. Each row is compared with the row above it.

| Commit | Change | Cores: median (range) | Difference |
|---|---|---|---|
| `256d7e3` | | 0.838 (0.77-0.86) | |
| `ef68c9c` | No hand-written AVX2 and AVX-512 kernels; 418 fewer lines | 0.833 (0.81-0.92) | -1% |
| `67d2097` | One packing loop instead of 64; 167 fewer lines | 0.844 (0.76-0.89) | +1% |
| `343ff45` | No stepwise or successor prefetch; 329 fewer lines | 0.849 (0.80-0.87) | +1% |
| `6f968f6` | A leader applies its records instead of copying its state; 183 fewer lines | 0.892 (0.82-0.90) | +5% |
| `9826348` | Other changes, up to sparse lanes | 0.891 (0.88-0.94) | 0% |
| `4f1393a` | One prefetch step per burst instead of two; 34 fewer lines | 0.929 (0.87-1.01) | +4% |

Neighboring ranges overlap, but the first and the last do not: together the removals cost 11%. `6f968f6` and `4f1393a` probably cost
more than the 3% that was the limit for a removal. The first stays because the copy was a second way for committed state to change,
which no record checked. The second reached into the fields of every part of a replica and of `raft`, and is the one to restore first.

| Commit | Removal | Cost, measured when it was made |
|---|---|---|
| `0f6032b` | The heap prefault thread | No CPU; it saves 7 MB per node |
| `7689657` | The prefetch of a Raft replica at a tick's checkout | 0.3% in one profile |
| `37e4817` | Merged syncs | 30% of the syncs of three nodes, and no measurable CPU. They returned with the [frame phase](frame-phase.md) |

## One commit path

Every committed record, of a leader or a follower, now goes through `Replica::handle_commit` into the backlog. A leader also takes its
`CommittedTick` from the `CommitQueue`, which releases the frames and replies. The only remaining choice is when the backlog is
applied: now, in the next idle period, or after seconds. `LinkExchange` still reads the committed state for parcels and full frames.

The goal of a third less code was missed. These are the lines, without tests, of the files that a transfer passes through:

| Crate | `256d7e3` | After the removals | Now |
|---|---|---|---|
| Ledger: codecs, exchange, ticks, records, links, fields | 6,307 | 5,539 | 7,212 |
| Cluster: node loop, host, replica, leadership, backlog, frames | 2,488 | 2,475 | 3,171 |
| Replication: appends, writer, outbox | 2,701 | 2,701 | 3,690 |
| Prefetch | 270 | 120 | 120 |
| Total | 11,766 | 10,835 | 14,193 |

Overdrawn cells, sparse columns and topology changes added more than the removals saved. The split into owners added 350 lines to the
cluster's row, partly because methods moved there from files that are off the path.

## Where the disk bytes go

`exchange_only.toml` after a minute, counted by record and entry tag, over three replicas:

| Contents | Bytes per transfer |
|---|---|
| Field checkpoints | 6.7 |
| Sends | 5.4 |
| Credits | 4.4 |
| Snapshots that compact the log | 3.1 |
| Headers and acknowledgements | 0.3 |
| Measured total | 20.2-20.6, against 33-34 for `256d7e3` |

The target of 12 is missed. The amounts are random, so three full copies cannot take much less than 16.5. None of these was adopted:

| Option | Saving | Cost |
|---|---|---|
| `field_checkpoint_interval_ms = 4000` | 4.1, measured on an overloaded host | A failover rewinds 4 s |
| A log limit of 24 snapshots instead of 6 | 2.3, computed | Four times the disk space and the replay |
| A third replica that stores only periodic snapshots | About 5, computed | Each hedge or failover must first sync seconds of log |
| Credits logged once per checkpoint | About 4, computed | Acknowledgements, and sends of the received units, wait for that checkpoint |

Reaching 12 takes two of the larger ones.

## Against Valkey

In one run each on an idle 32-vCPU host, `exchange_only.toml` took 0.94 cores at a border p99 of 8.1 ms and 19.7 disk bytes per
transfer, after 70 s of warm-up. Valkey with records of the same size took 1.27 cores at 11.3 ms. The ratios of 0.74 and 0.71 miss the
targets of 0.35 and 0.5. Ticks, which Valkey does not run, are about 40% of a node's CPU, and applying records is 17%.
