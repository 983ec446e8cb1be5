# The blob store

## Problem

Every snapshot was one byte string in the log. A million accounts of 1 KB took 2.5 GiB per node, a restart nearly doubled that, and a
compaction or a backup stalled other regions for 0.5 to 2.3 s. A follower received a snapshot as one message of up to 1 GiB, which it
copied and decoded under its lock. The target is ten million such accounts in 2 GiB.

## Design

| Question | Options | Choice |
|---|---|---|
| Where idle state lives | An embedded key-value store; immutable files | Files. A store has its own commit point and its own I/O, so the simulator's power losses would not reach it, and a snapshot could not share its pages with a follower |
| The unit | A blob per account; per range of IDs; per batch of evicted accounts | Batches. A handle costs about 200 bytes. With ranges, 150,000 random active accounts would dirty 60% of the pages of 64 KB, or 6 GB per checkpoint. Both are estimates |
| The name | A counter; xxh3; BLAKE3 | BLAKE3. A counter differs among replicas, so a follower would fetch everything. Players choose parts of the contents, and could make two blobs collide under xxh3 |
| Liveness | Marking from the manifests; reference counts | Counts. States, cuts, jobs, transfers and the log all hold handles, and none needs a release call. The store has no record of its own to recover |
| Verification | The blob's hash; a CRC per sector | Both: the CRC on each read, so that one account costs one or two sectors, and the hash on receipt |
| The transfer | The leader pushes; the follower pulls | Pulls. Only the follower knows what it lacks and how fast its disk is |
| Decoding | A loading state in each kind of replica; before the replica sees the snapshot | Before. The region host did not change |
| Damage while running | Stop the node; replace the replica; `raft`'s snapshot request; replace only the state | Only the state. The first ends a game server for one sector, the second needs a new incarnation to be safe, and during the third the follower rejects entries |

Data above 1 MiB becomes a blob too, so the chunked transfer of whole messages was deleted, and large fields take the same path.

## Results

`tools/large_state.py DIR 200 50000 --write-s 50`: ten million accounts of 1 KB on three nodes, on one machine with 32 vCPUs. All nodes and the
backup share one virtual disk. It ran once.

| Step | Time | Slowest command of an unrelated 60 Hz region | Peak memory of a node |
|---|---|---|---|
| Import | 200 s | | 0.7 GiB |
| Idle, just after the deletion of the import file | | 26 and 68 ms | 0.7 GiB |
| Audit | 0.3 s | 26 ms | 0.7 GiB |
| Backup of 9.9 GiB | 32 s | 47 ms | 0.7 GiB |
| 2,200 puts/s to 150,000 accounts | | 48 ms | 1.3 GiB |
| Kill of a node | | 56 ms, as in the large regions | |
| Its restart | 1.3 s | 28 ms | 1.5 GiB |
| Its restart on an empty disk | 19 s | 37 ms | 0.8 GiB |
| Restart of all nodes | 2.5 s | | 1.5 GiB |

The target of 25 ms is missed on that disk, also without any load. With two regions of 400,000 accounts on `tmpfs` and eight cores, the slowest
command took 11 ms during a backup, 14 ms during a move and 11 ms during a repair, and no hold of the lock exceeded 8 ms. The
remainder on a disk is therefore the log's sync behind other writes. Under puts it was 40 ms on `tmpfs` too, with holds of up to 16 ms.

A repair moves 560 MB/s and a backup 340 MB/s. The disk's own limit was not measured; on another one, a repair of 2 GB reached 900 MB/s.

## What went wrong

- The first measurement gave all accounts the same value. The store kept 76 MB per node for 2 GB, and a repair took 0.5 s instead of 2.3 s.
- A backup of 2 GB stalled commands for 550 ms. The cause was not in the nodes: the command line's one sync at the end occupied the shared disk.
  A sync after every 4 MiB brought that to 31 to 46 ms.
- Moving the backup's verification to a thread of its own gained nothing measurable: 8.2 s before, and 7.9 and 11.1 s after.
- The periodic verification first read only the blobs. A damaged index then stayed hidden until the next start, which dropped every replica with
  a blob in that pack. A random schedule showed it as a second fault. Such a pack is now rewritten while its index is still in memory.
- A salvage treated a damaged blob as the failure of its whole node. With `--accept-data-loss` it then wrote that node's intact regions as
  empty. It now takes the blob from any node, and otherwise skips only that replica.
- With regions of 1024 x 1024 cells, the slowest command of a small region in six periods of 9 s took 45 to 127 ms before and 40 to 85 ms after, on a
  disk with other users. Moving large data out of the log therefore gained nothing measurable. One longer run had a stall of 965 ms, whose cause is unknown.

## Limits

- Blobs that replicas write independently differ, so a lagging follower fetches all state that became idle since it last shared a snapshot.
- A blob that was only partly received is fetched again after an interruption. That matters for the data of a region with millions of cells.
- Bulk writes are limited by their window and by their size of 512 KiB, not by the log's latency.
- An archive can upload a cut incrementally: the manifest names each blob, and the download accepts the offset of any one.
