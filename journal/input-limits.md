# Bounds on what clients can store

Reading the code against its limits found four ways in which valid requests could damage a node. None appears in a
workload, so neither the simulator nor the benchmarks had found them.

## Application state that looks like a batch

Recovery tests every sector that no valid batch covers. After a torn write or the reuse of a segment, those sectors hold
the payload of an earlier batch. A state value that contained a batch was then taken as the end of the log; its CRC
seed follows from the world and node IDs, which are not secret.

| Option | Result |
|---|---|
| A random seed in the identity file | Rejected: a damaged identity file would make the whole log unreadable |
| A header in every sector | Rejected: it copies every batch once more |
| A mask on the first word of each sector | Chosen: one word per sector is read, and logs without a mask stay valid |

## Snapshots above the packet size

Accounts were limited, but not their balances, and arriving parcels were not limited at all. A region could outgrow the
256 MiB packet, which the transport dropped silently, so that none of its replicas could be replaced. Balances are now
limited, parcels wait in escrow at twice the limits, and a packet may have 1 GiB. By calculation, cells, accounts, state
and keys at their limits take about 700 MiB. Link counters and up to 200 MiB of departed accounts come on top;
an oversized snapshot is logged as an error. Chunked transfers would remove the limit.

## Departed accounts

A region remembers where each account went, and that table had no bound.

| Option | Result |
|---|---|
| Evict the oldest entries | Rejected: a late credit would create a second copy of the account |
| Keep a Bloom filter of evicted entries | Rejected: it refuses some new accounts, and cannot name a destination |
| A compact table with a limit of 2^24, beyond which carries are refused | Chosen |

## Reads in a batch

1,024 commands of four `get` operations return 256 MiB for a request of 200 KB. A batch now has at most 256 of them, or
16 MiB. A limit in bytes was rejected, because the size is known only after the commands have taken effect.

## Connections without a token

8,192 idle connections excluded every client. A shorter timeout only raises the rate that this takes, so the oldest
connection without a valid token is now evicted.
