# Batched reads

## Problem

A node served 15,000 account reads per second over HTTP, at 114 µs each. A `get` command was faster, but it is logged and its value is retained for retries, so
reads of 1 KB filled the 64 MiB within a second and then got 503. The target was 500,000 linearizable reads per second without a pause.

## Options

| Option | Verdict |
|---|---|
| Treat a command with only `get` operations as a read | Rejected. The guarantees give every command's retry its original result, 422 for a reused key, and an entry in the feed |
| Retain each distinct value once | Not built. Each `get` would still be logged, and a working set above 64 MiB would still fail. It would change the key table's format and eviction |
| Keyless reads on the command stream | Rejected. A busy node reads that stream once per frame, it needs the scope `command`, and one thread serves all streams |
| A stream of its own, with the same framing | Chosen |

## Design

- The HTTP threads serve the stream. Each region has up to four requests of 512 reads in flight, and reads that arrive meanwhile share the next one. A request
  is one ReadIndex, and is evaluated on the committed state.
- The leader answers a prefix of a request, and the stream asks again for the rest. That bounds the bytes of a response. The prefix also shrinks with
  the number of waiting requests, which shortens the hold of the lock without refusing anyone.
- A read of an account that the region lacks takes the path of plain HTTP, in a queue of its own, so its 404 names the account's region and a silent registry delays no other read.
- Both clients pass reads through a second instance of their dispatcher, so routing, failover and the retry budget exist once.

## Results

`read_load` with 24,000 accounts and 4,000 reads in flight, on 8 cores of a saturated host, with three nodes on a RAM disk and without TLS. Every value is checked.

| Load | Reads/s | p99, ms | Client µs |
|---|---|---|---|
| `get_account`, a task each; four runs | 564,000-926,000 | 7-17 | 1.0-1.5 |
| `read_states` of 1 KiB in batches of 500; four runs | 742,000-805,000 | 9-10 | 0.7-0.8 |
| The same for 15 s, whose slowest batch took 26 ms | 710,000 | 11 | 0.8 |
| Single reads of 1 KiB, 256 in flight | 230,000 | 2.2 | 1.1 |
| Python's `get_accounts` | 40,000 | | |

Beside two clients that read 930,000 values per second, the commands of that region went from 8.3 / 8.8 ms to 9.7 / 24 ms (median / p99).

## What limits it

A read needs one account lookup and one copy, about 0.3 µs by estimate. The nodes spend about 3 µs, a third of it on the leader's I/O thread. The profile shows cache
misses in the lookup and the clone of the account, and its conversion to the API's maps before it is encoded. Encoding directly from the ledger's account would remove that conversion. With
few reads in flight, the limit is the round trip to a follower.

`get` commands keep their limit of 64 MiB per 10 s.
