# The black-box promise check

## Problem

The simulator and the benchmark's checker share types with the runtime, and the simulator replaces the threads, TLS and HTTP.
A check was needed that sees only what a client sees.

## Design

A general linearizability search was not tried: its cost grows exponentially with the commands that are in flight during an
outage. The feed already claims an order, so the checker verifies that claim instead. A run registers its own quantity, which
no physics moves, so a sequential model predicts every value exactly.

## What it detects

`mutate` alters 22 observations, and each is reported. That only shows that the checker works, so five of the simulator's
deliberate bugs were also compiled into `zinc-flux` and run on three nodes for 20 to 60 s:

| Bug | Result |
|---|---|
| Keys held only in memory | Detected in 1 of 1 runs |
| A command acknowledged before its commit | 2 of 2 |
| A send before its commit | 2 of 2 |
| A skipped rejoin | 0 of 3 with independent random faults; 2 of 2 with the `stale_majority` fault, which was added for it |
| A read without a quorum | 0 of 4, also after `pause_in_turn` was added for it |

The likely cause of the last row is that a resumed process finds its successor's messages in its socket buffers and steps down
at once. Signals cannot make a partition, so that bug remains the simulator's to detect.

## Findings

| Finding | Change |
|---|---|
| Seed 313: a deposed leader answered a later leader's change cursor from its older state. The cursor went from sequence 1752 to 1745, and commands arrived twice | A cursor from another tracker takes ReadIndex first |
| A restart of all five nodes with one empty disk blocked 45 of 60 regions and the directory. Each needed its own `region recover`, which discards commits without a further question if a survivor is unreachable at that moment | `region recover all`, for which the server requires a quorum |
| Another cluster on the host took the port of a stopped node | `up` keeps the ports bound while it runs |

A wrong guess: audits were expected to be needlessly `incomplete` during moves and failovers. All 520 audits and exports during
40 moves, 8 kills, 3 pauses and a drain were balanced.

## A listed node that is gone

Each request to a lost machine waited for its whole 7 s timeout, and the final probes send hundreds in sequence. A
connection now has 1 s, and a node is then skipped for five times as long as the attempt took. A refused connection takes
no time, so restarted nodes still get requests at once, which is when stale answers are most likely. With one silent
address among six and 20 s of load, the check took 34 s; before, it was stopped after 7 minutes.
