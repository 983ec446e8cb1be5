# The client path

## Problem

The Rust client needed 2.1 µs of CPU per command against a target of 1, and Python did half of its 200,000 commands/s. The benchmark sent
all players through one dispatcher, so it could not offer a million commands per second.

Unless stated, figures are from 8 cores of a host whose other cores were saturated, with three nodes on a RAM disk and without TLS. The shared cache makes them
pessimistic and noisy: the earlier Python client does 102,000 to 112,000 commands/s on a quiet host, and 44,000 to 49,000 here.

## Rust

**Roofline.** A move is 54 bytes. Its key needs one clock read, and the caller allocates its operations. With the encoding and three copies that is
about 0.2 µs, by estimate. A task per command adds a wake-up and about six cold cache lines.

`command_load` with 16,000 commands in flight, in µs of client CPU per command:

| Step | A task per command | `execute_commands` | `Pipeline` |
|---|---|---|---|
| Before ([measured earlier](command-path.md)) | 2.1 | | |
| Inline messages, rings instead of maps, one queue to the dispatcher | 0.97-1.19 | 0.57 | 0.53 |
| A slot of our own instead of `oneshot`, with prefetching of the slot and the task | 0.62-0.75 | 0.46-0.55 | 0.53 |
| The same, with four threads that share the client | 1.76 | 1.28 | |
| A queue and keys per thread, on those four threads | 1.65 | 0.60 | |

- Commands leave in about the order in which they came, so both the region and the stream keep them in a ring by serial number. One stuck
  command would make a plain ring grow without bound, so `SerialMap` moves such commands to a tree.
- A permit per command took a lock twice. The counts now share the lock of the queue, and a thread gets credit for 256 commands while the client is far
  below its limit. The credit is revoked before any refusal, so the limit stays exact.
- **Wrong guess:** that the two locks also explain single calls on several threads. Removing them gained 6%. The profile then shows the task's
  own memory, Tokio's run queues and frees from other threads, because a task wakes on another core than the one that ran it. **That case misses the target.**

## Python

**Roofline.** Constructing the caller's operations and their `Command` takes about 2 µs here. In a list of 50,000 commands, the cyclic garbage
collector adds 5 µs to each, for objects that the caller owns.

| Change | Own gain per command |
|---|---|
| A generated key stays an `int` in `Command` | 1.7 µs of 6.7 to build a list |
| An encoder that is compiled from the layout of each operation | 2.0 to 0.9 µs |
| Runs of up to 256 commands in the dispatcher, and consecutive keys | Not measured alone. With the encoder, `execute_commands` went from 10.4 to 3.6 µs |

Batches of 50,000 moves, in commands/s, three alternating runs each:

| Argument | Before | After |
|---|---|---|
| A generator | 58,000-68,000 | 177,000-217,000 |
| A list | 44,000-49,000 | 90,000-106,000 |

- A run exists only for the first attempt. Any failure or repetition turns its commands into the single submissions that the retry logic already handles.
- `map(operator.call, encoders, fields)` avoids `eval`, but took 2.0 µs, as much as the loop that it replaced.
- Slots in the operations would save about 0.8 µs in a list, and were left out because they break `vars` and earlier pickles.
- A generator is exhausted before anything is sent, because its exception would otherwise hide outcomes. Its commands then leave in a burst. With
  `source` operations that ran at 113,000/s, probably because the burst exceeds the region's first credit and the refused commands take the slow path.
- With flat sources, on six cores of another host, one run gave 181,000/s from a list and 218,000 from a generator. The client is unchanged. Of a list's 4.9 µs per command, 3.2 µs build it before the call, and 1.7 of those are
  the garbage collector. Only a `Command` that drops its operations after encoding them would avoid that, and it would change what `Command.operations` returns.
- Futures and coroutines stay near 55,000/s. Each needs a `Future`, with its lock or its task.

## The benchmark

Each task of 250,000 commands/s has its own client and one `Pipeline`. `crowded_region.toml` with 24,000 players at 43 commands/s and without carries
offered and checked 1,032,000 commands/s for 60 s, of which that build's node completed 730,000 and the clients shed the rest. The players took 1.9 cores and were at most 33 ms late,
the checker took 0.45 cores, and the process stayed at 808 MiB from the 15th second on.

The checker is one thread, so it limits the benchmark to about 2 million commands/s. Its checks are unchanged. Keeping consecutive keys adjacent in the hash tables took
the players from 2.08 to 1.88 cores in single runs, which is within the noise.

Valkey 9.1 completed 220,000 `HINCRBY`s per second at that offered load, with its client at 0.26 cores. Eight connections instead of four gave 201,000, and three I/O threads 206,000.

## Slow name servers

A lookup counted against the connect timeout of 2 s, so a silent first name server, which costs 5 s, failed every connection. The Rust client now
waits for a host's first lookup outside that timeout, and keeps its latest addresses. `httpx` has no public hook for a resolver, so Python instead gives
the TCP connection to a host name 12 s, while its commands also go to other nodes.
