# Command stream

## Problem

A command cost 120-180 µs in Zirconia, 30% of its CPU: the client averaged two commands per HTTP request, and each request woke
the HTTP thread twice. `crowded_region.toml` completed 67,000 of 200,000 offered commands/s, and none of 400,000. A lone command
waited 11.9 ms for a 60 Hz tick. During partitions, commands took up to 13 s.

## Design

- **JSON Lines on an upgraded connection.** It keeps the port, TLS, tokens and documents of the HTTP API. HTTP/2 would have left
  the socket inside the asynchronous runtime, where a tick cannot read it.
- **Ticks read the streams**, and the thread that learns of a commit writes the replies, so a command wakes no thread.
- **Overlap decides whether commands wait for a tick.** A rate cannot decide it: a client that awaits each reply sends hundreds of
  commands per second, yet can never share a sync.
- **Silence is measured per region**, because a node that is cut off still answers pings. A node names a leader only after that
  leader has answered. The first version named it at submission, which would send clients back to a deposed leader.

## Results

"Quiet" is a 32-core EPYC host, three alternating runs. "Loaded" is a shared Xeon host, single runs.

| Measure | Result |
|---|---|
| Zirconia, one client, quiet | 2.80-2.96 cores; client 0.47 cores; command p99 21.8 ms |
| The same with 40 TLS clients, before streams shared requests | 3.29-3.55 cores; clients 0.97 cores; p99 23.1-23.8 ms |
| Lone command from Python at 60 and 0.1 Hz, median, loaded | 3.81 and 3.84 ms |
| Single HTTP requests, 512 connections, at 60 and 0.1 Hz, loaded | 10,000 and 11,600/s; 6,100 and 3,900/s before |
| Slowest command after a silent machine loss, 12 nodes, loaded | Rust 203 ms, Python 135 ms |
| The same with one node cut off, one way or both | Rust 115 ms, Python 207 ms |

With 40 clients, a stream carries about one command per frame. Each command then pays for a read and a write of its own, about
20 µs, and the profile shows no single cause.

## What failed in the crowded region

| Finding | Change | Effect, loaded |
|---|---|---|
| Parked requests claimed the same new account at once, and revoked each other. One request pending for 1 s then made the node refuse the region's commands | One claim per account at a time; a region is stalled only if it answers nothing | 96 to 20,400 commands/s at the default load |
| One command that lacked an account parked its whole batch | Such commands get a request of their own | Not measured alone |
| When Tokio's task budget ran out, a `FuturesUnordered` polled every ready command again | The wait for a result is `unconstrained` | 26,000-58,000 to 119,000 of 120,000 offered |
| `serde` buffers internally tagged enums, and a pending request cloned its commands | A flat parser for moves, an `Arc`, and no token check per read on busy streams | 170,000 to 213,000/s together |
| Applying a command misses the cache twice | Prefetch the balances of 64 commands | About 1%, because decoding the effects twice costs as much. Dropped |
| The client's dispatcher is one task | Wake callers from further tasks, and read a flooded stream without pausing | Faster in 3 of 12 alternating pairs. Dropped |
| A frame's commands form a record of up to 1 MiB, which delays the replies | Commit at 192 KiB | Peak rate 217,000 to 190,000/s (quiet). The gain in latency was not measured alone |

The target of 400,000 commands/s at 5 µs is missed by a factor of two, and the profile is flat. A leader has 2.5 µs per command
at that rate, yet it executes each command and later applies it to the committed state, both under the node's lock. Without
carries, whose slow receivers sync 1,400 times per second, a command costs 8 µs instead of 12 at 120,000/s.
