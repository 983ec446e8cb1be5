# Idle accounts on remote hosts

## Problem

A region may hold 8 GiB of account states, which a replica keeps in blobs on its disk. A remote host has no disk, and must take the region over without
receiving them. Its memory must stay bounded however long it holds the lease.

## Options

| Option | Cost |
|---|---|
| The host adopts its storage leader's packed pages, and reads their blobs | Each replica packs on its own, so blobs are pinned per session, pages are sent again at every eviction, and a storage failover invalidates every reference |
| **The host packs its own pages, and reads a state by the account's ID** | Chosen. Each read is a linearizable one, with a round trip to a quorum |

The second rests on one invariant: **an unloaded state on the host equals the committed one.** A leader writes only loaded states, and the host evicts one only
after the record of its latest write has committed. Any storage node can therefore answer with an ordinary `ReadBatch`, and storage keeps nothing for the host.
The host checks each result against the size in its row. A mismatch means that the lease has ended, and fails the read.

- The snapshot for a host has the pages, about 40 bytes per account, and no states, feed or history. It does have the idempotency keys with the values that their
  `get` operations read, up to 128 MiB, because the host answers retries.
- A holder packs and sweeps under the same `AccountCache` and `account_cache_bytes` as a node. Its rows keep only the size of each state.
- A standby packs once its decoded accounts exceed its pages, or 4 MiB. It reads nothing before its grant, because the committed states may be ahead of it.
- Reads use blocking connections of their own, which are sessions with `is_reader`. I first wanted the host's ordinary sessions. But a refund or a merge finds that it
  lacks a state while it holds the host's lock, under which those sessions are served. A job reads its 16 states with one request.

## Results

`tests/runtime/host_accounts.rs` gives a host with a budget of 1 MiB a region with 16 MB of states, and reads and replaces all of them across a storage failover
and a takeover. The host's decoded accounts return below 4 MiB, and a successor receives less than 4 MiB before the first `get`, and 33 MB after two rounds of them. The simulator's hosts evict under all its faults, but read
from `SimulatedStateReader`, because they cannot block. The rate and the latency of such reads are not measured. N1000 and N1001 remain.
