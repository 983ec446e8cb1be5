# The registry at ten million accounts

## Problem

At 5 million accounts, a rebuild left the world without lookups for 8 to 26 s. A shard kept a B-tree with 48 bytes per entry before its
overhead, and encoded and decoded it under the node's lock. A scan kept a second tree of every account, and applied 16,384 pointers at a time.
Ten million accounts must fit into 2 GiB per node, of which the registry may take about 250 MB.

## Options

Only the last was built. The sizes are counted, and a test checks the 16.

| Option | Bytes per entry | Why not |
|---|---|---|
| A hash table of packed entries | 30 to 50 | Its growth and its snapshot touch every entry |
| An embedded store on disk | A cache | A lookup would wait for a disk, and the simulator would have to model that store |
| More shards | The same | Three nodes have one replica set, so each holds every shard. Each shard also adds a request and a commit per region to a scan |
| **Sorted pages in their stored encoding, with a short list of changes each** | 2 to 8 for consecutive IDs, up to 16 for random ones | |

## Decision

- A page has up to 4,096 rows of fixed width, with each column as a difference from its minimum. It is searched as it is stored, so a restart only reads blobs.
- A page is rewritten after a sixteenth of it has changed. A snapshot names the other pages' blobs again, and holds the changes itself.
- A replica queues the events of its group, and applies 512 entries per slice. Jobs encode and decode snapshots.
- A scan appends 12 bytes per account to 1,024 buckets, and sorts those at its end to find duplicates. It has 8 to 256 pages pending, by their size.
- A reset keeps the previous entries as hints. That is safe because every lookup ends on a linearizable read of a region. Creations still wait.
- For the same reason, a node with a replica starts a search without asking the shard's leader.
- The number of shards still follows the number of nodes. A shard now takes 2^27 IDs.

**A wrong guess.** We first took the local replica's pointer like the leader's. A node that had just restarted then sent a lookup to a region that
the account had left and that was down, and `assets_reach_an_account_whose_former_region_is_down` timed out. Such a search now asks the leader after 200 ms.

## Result

Three nodes on 8 cores of a busy machine, with 10 million empty accounts with random IDs in 200 regions. One run.

| Measure | Result |
|---|---|
| RSS per node, regions included | 320 to 385 MiB; at most 642 MiB during a rebuild |
| Restart of all nodes, until the first lookup | 0.6 s. `status` showed the shard as complete after 4.2 s |
| Rebuild | 14.7 s, during which all 280 lookups succeeded |
| Commands of three 60 Hz regions: median, p99 and maximum | 6, 16 and 18 ms before; 12, 26 and 35 ms during the rebuild |

With pages of 4,096 accounts, 16 of them pending and none charged to a slice, the median during a rebuild of 5 million was 23 ms.
A rebuild costs about 1 µs per account and replica: 18% of the nodes' time is the search of pages, which misses the cache, and 21% their rewriting.

`offline_payments.toml` on the same cores, for 15 s with 48 planned leader moves in it: 22,000 payments/s, with a command p99 of 39.7 ms against a
target of 33 ms, and an arrival p99 of 56 ms.
