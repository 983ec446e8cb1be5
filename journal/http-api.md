# HTTP API and clients

## Problem

One region must serve 6,000 players at 20,000 commands/s with p99 within 50 ms. A retry must never apply twice, and no client
may delay a tick or grow a node's memory without bound.

## Decisions

The rejected options were reasoned about, not built, so they have no figures.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Forwarding | The peer protocol, which the simulator also exercises | Redirects or an HTTP proxy: a second routing and retry path |
| Client batches | Per region | Per node: one unavailable region would hold the others' results for the 5 s timeout |
| Change stream | Pull the next set when the socket can take it | A queue per reader: it must grow or drop |
| Dashboard map | Leaders return samples; 80,000 per quantity and refresh, whatever the world's size | Cell reads: 6,000 regions of 64 x 64 are 25 million values per quantity |
| A quantity name that the node lacks | Compare with the region's registry, and answer 503 while behind | 400 at once: a lagging node would refuse the retry of a committed command |

## Measurements

`zinc-flux-bench run workloads/crowded_region.toml --set run.duration_s=20` at commit 84f0a1a, three nodes on an otherwise idle
32-vCPU host, loopback HTTP without TLS. The two rates alternated, three runs each with new seeds: median (range). Every
correctness field was zero.

| Commands/s | Command p99, ms | Carry into a 0.1 Hz region, p99, ms | Cores, all nodes | Peak node RSS, MB |
|---|---|---|---|---|
| 20,400 | 26.8 (26.6-28.2) | 28.0 (27.5-30.6) | 0.51 (0.48-0.57) | 89 (85-89) |
| 102,000 | 54.3 (53.7-71.6) | 67.0 (65.9-73.1) | 1.68 (1.64-1.73) | 105 (102-113) |

A further command costs about 14 µs of CPU over the three replicas. Latency includes the client's batch interval and the wait
for the 60 Hz tick into which a command is folded.

Stalled readers, one run on a busy host: 1,000 connections requested change streams of the planet's 60 Hz regions and read
nothing. 256 were admitted and 744 got 503. The node's RSS rose from 71 MiB to between 160 and 174 MiB within 12 s and stayed
there for the remaining 12 s, and ticks continued.

## What failed

- **The client avoided a whole node after one timeout.** An unavailable region times out on every node, so it would have
  discarded the routes of all healthy regions in turn. The exclusion is now per region.
- **A fixed 2 ms batch interval.** A slow region got one more connection every 2 ms, and `zirconia.toml` collapsed on a loaded
  host. The interval now grows with the number of unanswered batches.
- **Answering an audit before its record committed.** A cut read is checked against the audit history, because an arbitrary epoch
  would preempt future audits. The history could lack an audit that had just returned, which the Python client's test exposed.
  Audits are now answered after the commit.
- **The `uuid6` package for Python keys.** It advances its timestamp by 1 ms per key, so above 1,000 keys/s a client runs ahead of
  the clock until it exceeds `max_clock_skew`. The client builds keys from the clock.

## A node that becomes silent during a long request

One of 120 runs with a machine loss took 62 s instead of 13. An audit had passed the client's initial probe just before its node stopped, waited for
the 60 s timeout, and by then could not be retried. The Rust client now probes once per second during such a request, with a timeout of 5 s. Its test takes 6 s,
and fails after 60 s without the probes. A shorter timeout for audits alone would not cover repairs. Uploads above 16 KiB are exempt, because they could
delay a probe of a healthy node. The retry made an older defect of `link reconcile` easier to reach; see [the promise check](promise-check.md).
