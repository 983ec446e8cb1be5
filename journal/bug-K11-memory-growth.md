# K11: a node's memory had not levelled off after 10 minutes

**Found** in a run of `zirconia.toml` on [separate machines](separate-machines.md), where the largest node grew from 141 to 250 MiB.

**The full workload.** `zirconia.toml` with `--set run.duration_s=1800` on one machine, at `6ee1f2e`, with the RSS of all 200 nodes sampled every 30 s:

| Minute | 2 | 6 | 10 | 15 | 20 | 25 | 30 |
|---|---|---|---|---|---|---|---|
| Largest node, MiB | 167 | 181 | 222 | 254 | 252 | 247 | 262 |
| All nodes, GiB | 13.2 | 14.6 | 15.7 | 17.5 | 17.5 | 17.6 | 18.0 |

Key tables fill for their 10 minutes of retention, so the first run had ended too early. This one was overloaded: 57% of the ticks were on time,
3,557 regions failed over, and it failed because the generator could not send all of its commands. No unit was lost or duplicated.

**Smaller worlds that reach every limit sooner.** Both are `soak.toml` without faults, with 6,000 evenly spread commands/s in the mix of
`zirconia_trades.toml`. Both passed their checks, on a busy machine. The live heap comes from a counting allocator in a patched build.

| Minute | 5 | 10 | 15 | 20 | 25 | 30 | 35 | 45 | 55 |
|---|---|---|---|---|---|---|---|---|---|
| 3 nodes, 12 regions, no failover: live heap, MB | 146 | 182 | 192 | 197 | 200 | 200 | 202 | | |
| 12 nodes, 60 regions, 49 failovers, at `13ce6f5`: RSS, MiB | 1,205 | 1,429 | 1,500 | 1,543 | 1,569 | 1,587 | 1,669 | 1,789 | 1,880 |

The first world's heap grew by under 1 byte per command after 20 minutes, so commands leak little or nothing. A heap profile of the second world had
646, 721, 764, 827 and 832 MB at minutes 12, 20, 30, 40 and 44. The growth was in key tables, feeds and settled offer IDs, which are bounded per region or
account, and fill as players spread to idle regions.

A third run at `a7164cab` had 12 nodes, and 60 regions at 5 Hz with 12,000 players in all of them from the start. It passed, with 29 million commands and 37 failovers on an overloaded machine:

| Minute | 10 | 20 | 30 | 40 | 50 | 55 | 60 | 70 | 79 |
|---|---|---|---|---|---|---|---|---|---|
| All nodes' RSS, MiB | 1,539 | 1,608 | 1,643 | 1,676 | 1,695 | 1,777 | 1,777 | 1,783 | 1,790 |

**The cause.** Accounts retained the IDs of their settled offers, which [0.4.0 has removed](bug-K18-reused-offer-id.md). Three nodes with nine regions and 4,000 players ran
16,000 commands/s for 20 minutes, 90% of them offers and acceptances. That is as many trades as in seven hours of `zirconia_trades.toml`. All nodes' RSS in MiB:

| Minute | 2 | 4 | 8 | 10 | 12 | 15 | 18 | 20 |
|---|---|---|---|---|---|---|---|---|
| With the IDs; overloaded, at 9,300 commands/s | 711 | 1,010 | 1,222 | 1,491 | 1,592 | 2,042 | 2,172 | 2,289 |
| Without | 441 | 488 | 495 | 494 | 566 | 587 | 590 | 580 |

The step after minute 10 coincides with the retention of keys, and was not traced. No run of an hour has been made since.
`a_settled_offer_leaves_no_state_and_frees_its_id` is the test.

**Before that,** we had found no unbounded structure, but did not explain the step at minutes 50 to 55, and have shown no final level. We changed nothing,
and have no test: no run short enough for CI tells this growth from a table that fills.
