# K11: a node's memory had not levelled off after 10 minutes

**Found** in a run of `zirconia.toml` on [separate machines](separate-machines.md), where the largest node grew from 141 to 250 MiB.

**What we tried.** `zirconia.toml` with `--set run.duration_s=1800` on one machine, at `6ee1f2e`, with the RSS of all 200 nodes sampled every 30 s:

| Minute | 2 | 6 | 10 | 15 | 20 | 25 | 30 |
|---|---|---|---|---|---|---|---|
| Largest node, MiB | 167 | 181 | 222 | 254 | 252 | 247 | 262 |
| All nodes, GiB | 13.2 | 14.6 | 15.7 | 17.5 | 17.5 | 17.6 | 18.0 |

The largest node stays between 242 and 267 MiB after 15 minutes. Key tables fill for their 10 minutes of retention, so the first run had ended too early to show that.

**It remains open.** The sum still grew by 3% in the second half. The machine was overloaded: 57% of the ticks were on time, 3,557 regions failed over, and the
run failed because the generator could not send all of its commands. No unit was lost or duplicated. Failovers put replicas on idle nodes,
which may explain the rest, but only a run on an idle machine can tell. We changed nothing, and have no test.
