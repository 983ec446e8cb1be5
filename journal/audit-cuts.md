# Audit cuts

## Problem

An audit must prove the world total on a running world without stopping a tick. With escrow defined
as `sent - applied`, the signed sum of cells and escrow balances for any combination of region
states, so it cannot fail, even when a sender has rolled back and its matter exists twice.

## Options

| Option | Result |
|---|---|
| Sum whatever each leader holds | Not built. Negative escrow is normal in an inconsistent cut, so duplication is invisible. |
| Stop the world, or aligned barriers on every link | Not built. A 0.1 Hz region or a throttled link would stall its neighbors. |
| An epoch on every frame, and a marker record before a newer frame is used (Lai-Yang) | Chosen. It survives coalescing, resends and failover, because the marker is in the region's log. |

## What is checked

A link with negative escrow counts as holding nothing, so duplication appears as positive world
drift of exactly the duplicated amount. Each check has a test that fails with it alone:

| Fault | Check that detects it |
|---|---|
| Two altered cells that cancel | Each region's own balance |
| A rolled-back sender | Negative escrow, for lanes and parcels separately; applied sequence above sent |
| Both ends rolled back together | Counters compared with the previous cut |
| Outflow above the bound | Lane escrow against the bound at the latest send |

The previous cut is held in the directory leader's memory and not replicated: that would log every
link's counters on every audit. The first audit after a directory failover therefore skips that check.

## Collection

The directory's leader asks each region's leader directly, over the connection that already carries
that node's reports. An aggregation tree was not built, because a link's two ends must meet in one
place and the flat form is fast enough. Requests leave in up to 32 batches, 10 ms apart, so that
6,000 markers and reports are not one burst. That pacing is most of the duration (`equal_load.toml`
on an otherwise idle 32-vCPU host):

| Nodes | Regions | Audit, median |
|---|---|---|
| 50 | 300 | 96 ms |
| 200 | 1,200 | 321 ms |
| 1,000 | 6,000 | 353 ms |

The check itself blocks the directory leader's node once per audit, for 6.5 ms at 1,200 regions.

An ordinary marker retains only sums. An export or backup sets a flag that travels with the epoch, so
that replicas retain a snapshot. The node that serves the request converts it to JSON outside its lock.

## Downloads while regions move

No export of 20,000 regions finished: a snapshot ended with its replica, and a pause of balancing in the directory leader's memory was its only protection.

| Option | Result |
|---|---|
| Replicate the pause | Not built. Repairs, drains and pins still move replicas, and a world of 20,000 regions could not balance for 400 s after each cut |
| Send retained snapshots along with a move | Not built. It doubles each copy, for a snapshot that may already have been read |
| The node keeps the snapshot after its replica has left | Chosen. The pause is deleted. The cost is that a moved region's memory is freed up to 10 minutes later |

Each node remembers the former nodes of each region from the view's updates, and names them when it lacks a snapshot, so a restarted origin finds them too.
Storing them in the view would also survive a restart of the origin and of all three new replicas; that case takes a new cut instead.
A leader that has just handed over retains the next cut too, since its successor may apply the marker while it is still a follower.
