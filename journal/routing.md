# Routing frames and requests

## Problem

A frame or a command must reach a region's current leader. The directory may be down for a minute
while regions fail over, and a node must not keep heartbeats with its border peers: 1,000 idle
processes with 8 peers each cost 7.5 cores at 10 Hz.

## Options

| Option | Result |
|---|---|
| Ask the directory | Not built: failover would depend on it. |
| Heartbeats to border peers, to detect a dead leader | Not built: it multiplies the idle cost, and the link's own retransmission timer gives the same signal. |
| Send every frame to all three replicas | Not built: three times the frames, and wake-ups on the lazy follower. |
| Routes as hints, corrected by the replicas | Chosen. |

A route has three sources. Every frame names its sender's term, and a new leader starts with a frame
on every link, so neighbors learn of a failover without asking. A node that gets a frame or request
for a region that it does not lead replies with its route, and sends another when the leader next
changes. An overdue answer makes the sender query all replicas, at intervals from 50 to 400 ms.

In the virtual-time tests (1 ms per hop), both directions of a border between two replica sets carry
new transfers within 150 ms of a kill. With both leaders and the whole directory killed at once, it
takes one retransmission timeout more.

## What needed care

- A group recovered from one survivor can continue in a lower term than its neighbors have seen. A
  query therefore resets the stored term, and the replies alone decide.
- A duplicate command is recognized from the leader's speculative keys. Its reply must wait for the
  record that holds the original, or for ReadIndex if no record is in flight.
- A search for an account can find it on any replica, but may deny it only after a linearizable read
  of every region. With a region unreachable it times out instead of answering 404.
- Two of 100,000 simulation seeds never finished. A route alternated between two replicas that
  disagreed about the leader. Each change retransmitted every pending request and frame, and each of those
  drew another route update, so messages multiplied. A group's traffic is now redirected at most four
  times per 100 ms. An earlier run had one batch of seeds that timed out, which I took for a slow machine.

## The change stream

A queue of changes per reader would cost memory and time in every tick. The leader instead keeps one
copy of the watched columns and compares it when a reader asks, at most every 30 ms. A slow reader
gets coalesced changes. The cost is that a reader sees values, not every intermediate write.
