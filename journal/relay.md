# Relays and the overlay

## Problems

- With only the path between two leaders cut, commands worked, but carries and audits never completed.
- The directory's leader had 1,047 connections at 1,000 nodes. Each leader of a registry shard then got as many.

## Options

| Option | Verdict |
|---|---|
| Move a leader away from the cut | Not built. On three nodes that all lead regions, no balanced placement avoids a cut pair, and it bounds no connections |
| An aggregation tree for node reports | Not built. Audits, status, claims and deliveries would each need their own |
| A two-hop grid | 62 edges per node at 1,000 nodes leave too little room beside 20-40 partners and neighbors |
| **Source-routed relays, on a base-16 hypercube** | 33 edges and three hops at 1,000 nodes. The same envelope carries a detour |

Raft is not relayed. Its failure detector would take a relayed packet for a working connection, and a commit would depend on
a fourth node. Failures are found from the retransmissions that the protocols already make, so a healthy path costs no probe.

## A cut path

`workloads/cut_path.toml`, one run each on a loaded machine. The cuts last 15 s and 10 s.

| Maximum, ms | Before | With relays |
|---|---|---|
| Border latency | 15,081 | 954 |
| Carry latency | 15,000 | 264 |
| Audits | 17 incomplete | None incomplete; 271 |

## 1,000 nodes

`thousand_nodes.toml` with small regions at 1 Hz and 4,000 players, as 1,000 processes on 32 cores, three runs per row. The
load began 6 s after the start, while the registry still read every region, which overloaded the machine.

| Version | Peak connections of a node | After 20 s | Command p99 in that overload, s |
|---|---|---|---|
| Full mesh | The runs did not finish in 100 s | | |
| First overlay | 1,001-1,049 | 65-110 | 0.2, 0.9, 2.8 |
| With the three changes below | 117-156 | 56-72 | 0.5, 0.8, 1.5 |

The first overlay failed in three ways:

- A search tried a direct connection after 1.5 s. A slow directory therefore got one from every node. The last relay now
  sends a receipt, and only a sender whose probes do not get that far connects directly.
- A request that took 60 ms caused three route queries and four searches, about 20 times its own messages. Timeouts now grow
  with the measured round trip of probes, and only a repeated query starts a search.
- Connections from the world's creation stayed for 7 s. Surplus ones now close within 2 s.

We measured the three together only. The registry's scans were batched and staggered afterwards, which we have not measured by itself.

## Cost

With 96 nodes and 9 regions, the median node, which holds nothing, took 0.42 thousandths of a core in a full mesh and 0.51 in
the overlay, the benchmark's sampler included. On 200 nodes that is about 0.1 cores. We estimated 1% of Zirconia's CPU for
batching reports at the relays, and as much for sending them during another wake-up, and built neither.

The directory's leader still handles one report per node and second and one per region and audit: 0.14-0.17 cores at 1,000 nodes
with an audit every 5 s. Its connections no longer grow with the cluster, but its CPU does.
