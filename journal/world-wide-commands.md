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
