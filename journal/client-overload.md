# Clients under overload

## Problem

A burst from 100,000 to 500,000 commands/s for 4 s left clients stuck for 14 to 26 s, and for good when they shared the nodes' cores.
Three things in the clients fed the overload:

- `repeat_stragglers` rescanned every pending command of every region each 20 ms, for as long as one region had a straggler.
- A client that was starved of CPU took its own unread replies for a region's silence, moved to another node and repeated its commands.
- Each refused command retried on a timer of its own, so the retry rate grew with the backlog.

One stalled region could also take all 65,536 permits, after which the commands of healthy regions failed with `QueueFull`.

## Design

Each region has a window. A refusal shrinks it by one, and 16 results regain one slot, so that ratio is the retry budget. A refused
command keeps its slot during its retry delay. Stragglers are a range of IDs with a cursor. Silence counts only until the check was due.

## Options that were rejected

These were rejected by argument, not by measurement.

| Option | Why not |
|---|---|
| Pause the region for `retry_after_ms` at each refusal | In a steady overload some command is refused in every round trip, so a single client would let the node's queue run empty |
| A window whose refused commands free their slots at once | A node that refuses in 100 µs then gets 160,000 attempts/s from a window of 16 |
| A token bucket for all retries | A failover fails thousands of commands at once, and they must all repeat at once. Only refusals are a sign of load |
| Halve the window once per round trip | It needs a notion of rounds, and leaves half of the capacity unused after each decrease |
| Refuse new commands when the oldest queued one is 1 s old | At ten times the capacity, that second admits ten seconds of work |
| Retry a refused command until `retry_timeout` | A key that is first admitted after 10 s can get 410, and its outcome is then unknown. Shedding after 5 s keeps the answer definite |

## What went wrong

The first version took the capacity's mutex for every refusal. At 2.3 million offered commands/s, the callers' refusals kept the dispatcher
from releasing permits, and one client completed 21,000 to 45,000 commands/s. Refusals now skip the lock, which gave 318,000 to 351,000.

[overload.md](overload.md) has the node's side and the measurements of both together.
