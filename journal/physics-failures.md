# Pausing a region whose physics fails

## Problem

Failover repeats a deterministic bug on the next host. A panic costs one tick, a crash costs a
process, and a hang costs a host's whole tick loop until someone restarts it. A crashed leader cannot
report what killed it.

## Options

None of these was measured; they differ in what they can detect.

| Option | Result |
|---|---|
| A counter on each node's own disk | Each host fails on its own before it learns anything, so three hangs take all three. |
| A log record before a leader's first tick | Adds a commit to every failover, and a field to records and snapshots. |
| A message to the other replicas before the first tick | Chosen. It is off the failover's critical path, and losing it only delays the pause. |

The history names the tick that fails. Every replica sees that tick commit, so success needs no
message and no write.

## Thresholds

Unrelated crashes look the same as physics that crashes, above all in a slow region, whose leader may
wait seconds for its first tick. A permanent pause would turn two power losses into an outage that
needs an operator. The first pause therefore lasts 2 s, and later ones double up to 10 minutes. Two
hangs are reported by the hosts themselves, so they pause the region for 10 minutes at once.

The first crash follows committed ticks and is not counted. A region that crashes every host is
therefore paused after the third crash. The three are never down together because of it: the third
leader needs a quorum, so an earlier host must have restarted.

Counting crashes during a leader's first second, and not only its first tick, was considered and not
built. It would catch a defect that needs the rewound interior flow to recur. But every region of a
crashing process would then count, and healthy ones would pause for up to 10 minutes.
