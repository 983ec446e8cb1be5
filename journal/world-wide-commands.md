# Commands that cross the world

## Problem

At [full size](peak-evening.md), a payment to an offline account was three request and response pairs over 2.6 hops on average: the shard's `Peek`, the
region's trace with its quorum check, and the delivery. With the receiver's commit, that is about 26 packets and three syncs, at 52,000 payments per second.
A packet between those machines costs about 100 µs.

## Options

The counts are packets per payment at 1,000 nodes, estimated from 100 busy senders and uniformly spread recipients.

| Option | Packets | Verdict |
|---|---|---|
| Before | 26 | |
| A cache of locations | 26 | Ten million recipients never repeat |
| **No trace** | 16 | The delivery follows or returns anyway. Closures must reach the registry promptly |
| Coalescing in the relays | 14 | Not built. The last two hops carry 2 to 6 messages per second and edge, so a window of 25 ms merges under a tenth |
| A tree of hubs, with a window of 50 ms per hop | 7 | Not built. It adds 75 ms, and each hub is a single point of failure with 9,000 messages per second |
| **Direct connections from busy senders, and receivers that commit payments together** | 5 | Up to 1,000 connections on such a node, and later arrivals |

## Design

- **A transfer or an offer leaves on the entry of the shard's leader.** An entry that is only a grant still needs a trace, because the ID may be unused.
  That trace, and those for held messages, need no quorum check for a present account.
- **A closure is reported at once, and its response waits up to 0.5 s for that.** A later transfer thus gets `recipient_not_found`. Across a failure of the registry, and
  just after a closure inside a tick, it may get 200 and return. The exact alternative makes each closure depend on the registry.
- A follower's entry is not used for that, because it lags by up to 100 ms without any fault.
- A receiver that has been down for 10 s is traced again, so transfers get 503 and do not pile up for a region that their recipient may have left.
  Before that, they now wait in the outbox, which widens N2 by those seconds.
- Four lookups or deliveries within 28 s open a direct connection. We estimated that a handshake costs as much as the relays of ten payments.
- A slow region holds a record of only payments until its node has about 16, for at most 100 ms.
- An acceptance has its own request, and joins the record in which its offer arrives. Otherwise the transfers of its batch would wait for an offer that follows a moved account.
- The delivery sender visited all its streams at each wake-up. It now merges two sorted lists once per record.

## Measurements

`zinc-flux-bench run workloads/peak_evening_small.toml --tuning max_full_mesh_node_count=16`, on 6 cores of a host with a load average of 50 to 100.
Three runs per row, the last two alternating, and one of the third row. The counts are firm. The cores are not, and the latencies mostly show the host's load.

| Cumulative change | Packets/s | Syncs/s | Cores | Command p99, ms | Arrival p50, ms |
|---|---|---|---|---|---|
| Before | 33,500, 33,900, 35,100 | 5,480, 5,970, 6,120 | 4.6, 4.4, 3.7 | 121, 38, 26 | 26, 24, 20 |
| No trace, and the sender's merge | 19,800, 19,700, 19,900 | 5,330, 5,360, 5,320 | 3.3, 3.8, 3.2 | 22, 30, 42 | 17, 20, 19 |
| Paced payments | 16,500 | 3,560 | 2.7 | 64 | 55 |
| Direct connections | 14,600, 14,600, 14,700 | 3,600, 3,580, 3,540 | 3.0, 3.2, 3.3 | 22, 24, 49 | 48, 50, 55 |

With 64 nodes, the general shortcuts already cover many pairs, so this understates the direct connections. At full size, the packets fell from 914,000 to 566,000 per second,
and the syncs from 115,000 to 102,000. Those two runs also differ in placement and admission. The changes for acceptances and the sender's merge were not measured by themselves.

## What went wrong

**The connections amplified a congestion.** In that full-size run, one machine's tunnel saturated in the burst, and all of them after the loss of a zone. Regions were
without a leader for up to 94 s. The logs had 48,000 warnings about connection timeouts, of which half named nodes that ran. Each busy node
reconnected to each silent peer twice per second, searched for a detour to each with about 70 packets, and kept addressing lost leaders, which the view lists until their replacement.

Redials and those searches now have a budget per node, and a node that has lost a request is avoided for a minute. Tests cover the first and the last.
A zone loss on one machine does not reproduce the congestion, so only a full-size run can show whether that suffices. `max_trade_connection_count = 0` turns the connections off.

**A fixed interval of 100 ms** raised the arrival p99 of `offline_payments.toml` to 115 ms, although its nodes receive thousands of payments per second. With the count of 16 it was 72 and 58 ms.

## What limits it

| Load, on the same loaded cores | Result | Limit |
|---|---|---|
| `transfer_load`, 9,000 in flight per sender | 394,000 and 404,000/s to one account; 298,000 to 327,000/s to 6,000 | A sender spends a third on applying records and a quarter on executing. A transfer is [not flat](transfer-throughput.md#what-limits-it) |
| `offline_payments.toml`, 12+10 s | A command p99 of 48, 50 and 40 ms | A transfer's lookup makes it miss the commit of its batch's moves, which costs about 6 ms. The rest was not separated from the host's load |
| A third of `idle_world_trade.toml` | 33,000 commands/s on 4.7 cores, at a p99 of 270 ms | 140 µs per command in a flat profile. Each has its own record on three cold replicas |
| One region with the peak's mix | About 75,000 commands/s | The leader's lock, at 11 µs per command. The gate takes a tenth, and applying the records a fifth |

## Local optimizations of a hot leader

**They do not let a hot region serve the burst.** One of seven changes had a measurable gain, of about 1% of the leader's CPU time, which is below the noise of the totals. The others were discarded.

The load was `peak_evening_small.toml` with all of 12,000 players in one region, states of 1 KiB, 96 x 48 regions of 1,024 cells and 400,000 offline accounts, on 6 cores of a host with a load average of 80 to 120.
The figures are `perf` samples of the leader's process (1,800 Hz for 6 s, with call graphs), because that host has no instruction counter. One build had all seven changes. The runs, each before and after:

- A and B: 16 nodes, 24 clients, 48,000 commands/s.
- C: 64 nodes, 12 clients, 30,000 commands/s, so that receivers pace their payments.
- D: as A, with 84,000 commands/s offered. It completed 74,000/s before and 55,000/s after, in one run each. The earlier build also completed only 52,000/s of 60,000/s in another run.

| Change, and the samples of its functions | A | B | C | D | Kept |
|---|---|---|---|---|---|
| A release of deliveries searches the outbox once instead of four times | 148, 81 | 111, 69 | 79, 52 | 142, 58 | Yes |
| A list of the changed streams replaces the sender's scan of the outbox (all of `send_batches`) | 266, 290 | 254, 303 | 174, 205 | 274, 252 | No |
| The gate reviews parked requests in place (its own samples) | 10, 8 | 3, 7 | 2, 7 | 35, 27 | No |
| A packet reserves twice the size of a large part | 103, 153 | 99, 148 | 93, 83 | 176, 109 | No |
| The record reserves its previous size, and the command buffers retain 4 KiB | 14, 12 | 10, 10 | 3, 7 | 16, 5 | No |
| The view's gate prefetches the operations | 10, 20 | 10, 10 | 10, 6 | 29, 13 | No |
| A receipt is written with one search | 10, 8 | 10, 10 | 1, 7 | 11, 10 | No |
| All samples in the node's core | 3,300, 3,500 | 3,160, 3,260 | 2,230, 2,120 | 4,190, 3,460 | |

Columns A and B are recomputed from rounded ratios, so each count may be off by 2.

The scan, whose `retain` is probably the `extract_if` of the profile at full size, takes about 1% here. It probably also loads the queues that the batches then copy: without it, `select_batch` took twice as long in run C.
A leader at full size has more streams in flight, and the list was not measured there. The lookups of a peer's address and of a route take 1 to 2% each, and were not changed.

The profile is flat, and its leaves are mostly first accesses to objects that another thread or an earlier pass has allocated. These are the shares of a saturated leader's `NodeCore::process`:

| Work | Share |
|---|---|
| General commands | 19% |
| Flat runs | 8% |
| The gates' first passes over a request | 9% |
| Reviews of parked requests. Half of that lists their accounts again, probably because each dropped forwarding record changes the closure version | 9% |
| Arrivals, acknowledgements and frames of carries | 9% |
| Sending and releasing deliveries | 10% |
| Lookups, Raft, and the replicas of other regions | about 20% |

A large gain needs flat transfers, offers and carries, and a thread that executes without the node's lock. Both change formats or concurrency.
