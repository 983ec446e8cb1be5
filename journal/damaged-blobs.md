# Damaged blobs that no other node holds

## Problem

Replicas evict idle accounts on their own, so each writes them into different blobs. A blob's repair by its hash then finds no second copy.

| ID | Case | Result |
|---|---|---|
| B1, N902 | A salvage reads the only surviving replica, which has one damaged sector | The whole region restarted empty |
| N900 | Every running replica has another damaged sector | No leader could send a snapshot, so no repair ended, and `status` was silent |
| N901 | A one-node world | Reads timed out, a backup got 410, and `status` was silent |

## Design

The unit of repair is the account. Sectors have their own checksums, so a flipped bit costs the 4 or 5 accounts of 1 KB in its sector, not the 256 of
its blob. Balances and offers are in pages, which a running node holds in memory. One scan finds the accounts that refer to a damaged blob, and reads those that it can.

| Option for N900 | Verdict |
|---|---|
| A parity sector in each pack | Rejected. It helps in all three cases, but only against one sector, and changes the pack format |
| Equal blobs on all replicas | Rejected. Eviction would have to be logged, and a node could no longer follow its own memory |
| A snapshot with holes, which the follower fills from its own state | Rejected. The follower is ahead of the snapshot, and an account may have left meanwhile |
| The leader logs the account's entries again | Rejected. It needs a new record, and the leader is the one that cannot read them |
| A follower reads its unreadable accounts from the leader (chosen) | It needs no new message. The repaired follower takes over, and sends the others its snapshot |

The leader's answer is from a later index than the follower's state. A follower applies writes to an unloaded account without reading it, and keeps them
beside the reference to the blob. The answer with those writes on top is therefore right, once the follower has applied what the answer reflects. It
has if no entry's version exceeds its state version, which rules out later writes, and the size equals the logged one, which rules out later deletions.

A repair ends when a checkpoint of the replica's own state names no damaged blob. It begins 3 s after the repair by a snapshot, which remains the
only one for history segments. It also ends that download early, which for a large region would fetch every blob that the replicas do not share.

A salvage first reads as before, and takes an intact replica if that has every commit. Otherwise the node encodes the longest log without the
unreadable entries, and the report names each such account. A damaged history segment drops that region's unarchived history, which the report names and the archive lists as a gap.

## Wrong guesses

- That the leader's error would reach the caller in a one-node world. The account locator turned every error into a timeout.
- A compaction read its blobs with `?`, so one damaged blob also stopped the region's evictions.

## What is left

- A start reads the pages. A damaged page, or a pack that is missing then, still replaces the whole replica (N1240). Its log's records name the accounts of that page, so they cannot be replayed without them.
- A salvage does not combine two damaged replicas. That needs a lost quorum and a damaged blob on each survivor, and the report names the accounts.
- The simulator keeps to one damaged disk per group, so only `damaged_blobs::` in the cluster's tests reaches these paths.
