# Deliveries, transfers and trades

## Problem

Accounts could only cross borders. A payment across 16 regions took 34 requests and was not atomic, and a teleport built from a
sink and a source doubled its ore on one careless retry.

## How to reach a distant region

Only the last option was built. The others are compared by counting.

| Option | Commits per delivery | State | Why not |
|---|---|---|---|
| Along borders | One per region crossed | None | Latency grows with distance, and every region on the way must be up |
| A link per pair, opened on demand | 2 | 36 million links at 6,000 regions | Audits would read them all, and retiring one takes three more commits |
| Links to hubs, such as the registry's shards | 3 | One link per region and hub | Hubs become part of every cut and backup, and a third group must be up |
| **An outbox at the sender, and one receipt per recent sender** | 2 | Bounded by recent traffic | |

The hard part is dropping a receipt, because a delayed copy must never apply twice and no clock may decide that. A third message
from the sender would cost half as many packets again. Audits already collect one report per region at a consistent cut, so each
report names the earliest epoch in its outbox, and the next audit distributes the minimum. A receiver drops older receipts and
ignores older deliveries. After a lossy recovery a region's epoch may be one that others have settled, so until its next audit it
sends deliveries that never expire.

Without counters per pair, an audit checks one range for the world: the units sent and not received are between zero and the
unacknowledged ones. It finds a duplicate or a loss, but not the pair that caused it.

Each origin was meant to bound its unsettled transfers end to end, which needs a message back for each. The limits on outboxes
and held messages give the same refusal hop by hop.

## Trades

The offer travels to the account that can accept it, so one region decides between acceptance, cancellation and expiry. A
cancellation can overtake its offer. A tombstone at the recipient would need its own expiry, so the cancellation returns instead,
and the offering account repeats it while the offer is unsettled. The first draft repeated it every 20 ms without end whenever the
price was held back; it now makes 100 attempts in a minute.

## Closing

A closure is the last forwarding record of an account. Tombstones in the registry would have kept every closed ID. A shard
instead keeps the greatest version of any closure, and each new grant starts above it, so no old record can displace a new account.

## Cost

`zinc-flux-bench simulate workloads/zirconia_trades.toml`, with 2,000 such commands per second. Without them, the nodes send
9,000 messages and make 1,460 syncs per second.

| Cumulative change | Messages/s |
|---|---|
| First version | 36,200 |
| A price goes to the region of its offer without a search; nodes with steady traffic bypass the overlay | 25,000 |
| A search confirms leadership only for a negative answer or a lookup's last read | 15,400 |

The two changes of the second row were not measured apart, and other work changed placement between the rows.

On 200 real processes, three alternating runs took 3.54 to 3.64 cores with these commands and 2.68 to 2.97 without, which is 1.32
times by the medians. Transfers arrived at a p99 of 54 to 56 ms, and teleports of 52 to 53 ms. A transfer waits for up to three frames:
its node reads commands at tick time, its search then misses that tick, and the receiver shares a sync with its own next tick.
Committing either step at once would save a frame, but add up to 2,000 commits per second to 1,800 syncs, so it was not tried.
