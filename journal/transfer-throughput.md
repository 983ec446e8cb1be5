# Transfers between regions at full speed

## Problem

Two regions that paid a third reached 104,000 to 139,000 transfers/s. In an earlier run, 5% of the transfers to many accounts got `account_unresolved` without a fault.
In ours none did, but 40% of those to one account got `parcel_escrow_full`. The causes, from the code:

- Each recipient took its own request and quorum check. A region refuses reads beyond 4,096 pending ones, which two senders with that many commands in flight can exceed.
- The receiver logged, held, released and credited each transfer with four effects, so it fell behind, and the sender's outbox refused commands.
- The gate checked every account of every parked request again after each search.

## Steps

Three nodes and two JSON streams with 4,096 commands in flight each, on 8 cores of a busy machine. Single runs of 5 s; runs of one build differed by up to 25%.

| Cumulative change | To one account | To 6,000 | Errors |
|---|---|---|---|
| Before | 139,000/s | 103,000/s | 40% to one account |
| One trace per 512 recipients, the local replica's pointers, waiting for outbox space, and one effect per run of payments | 324,000/s | 248,000 to 362,000/s | None |
| Reviews in steps, and no second listing of a request's accounts | 409,000/s | 288,000/s | None |

The changes within a row were not measured apart. The receiver's node went from 7.5 and 10.2 µs per transfer to 2.1 and 3.0.
Another region of that node had a command p99 of 50 and 84 ms before, and 24 and 27 ms after. Lock holds over 2 ms fell from up to 6.4% to up to 1.7%.

**Not built: sending on a cached location.** It would save the trace, but a transfer to a closed account would get 200 and return, where the manual promises
`recipient_not_found`. Transfers now leave on [the registry's entry](world-wide-commands.md) instead.

## What limits it

The senders, whose I/O threads share one lock and use 0.9 cores. Before the last change, they spent 25% on executing the commands, 12% on applying records, and 13% on the gate's listings.
A move is far cheaper because it stays flat from the socket to the record. A transfer is still a `Command` with its allocations, and is logged
with its effects. Making transfers of units flat, with the destination in the record, is the next step. Its limit should be about two moves, one in each region.

## Creations

A batch of 512 creations was executed in one step and charged like moves, and used claims were dropped 131,072 at a time. Batches of
slow commands now have 144, a creation is charged 4 µs, and a used claim goes with its request. Under 100,000 creations/s, the node's regions ran 100% of their ticks
instead of 85%, and another region's p99 fell from 558 ms to 41 to 85 ms. Holds over 2 ms remain at 2.6%, and the longest take over 16 ms.
The largest item is page faults in the account table.

## Many regions

`idle_world_trade.toml` has 30,000 regions whose accounts trade across the world.

- A region kept 1,024 settled receipts of about 200 bytes on each of four copies, which would have reached 24 GB. A receipt now takes about half as much,
  and the regions of a world share 2^20 settled ones.
- The locator served the lowest region IDs first, and visited every queue in each call. The regions now take turns.

At a third of that size, 10,000 regions on five nodes with 30,000 commands/s took 4.6 cores, or 150 µs per command, and saturated the nodes' locks: the median was 24 ms, and the p99 3 s.
On eight nodes it took 5.4 cores, with a p99 of 1.7 s that fell to 72 ms in the last of 15 s. Its two audits took 1.8 and 2.5 s. The full size has not been run.
At half that load, lookups and deliveries were under 10% of the profile. The rest is the cost of one record per command on cold replicas, and of wake-ups and syncs.

**A failed attempt.** The tail looked like the starvation of the regions that wait for a slice, so we gave those queues a budget in proportion to their length.
The one run with it collapsed: every command became late, clients repeated them, and a quarter were shed. We dropped the change. Admission limits each region's queue,
and not the delay of a node with thousands of short queues.
