# Replacing a voter, and ending a move

**Problem.** A dead node was replaced after 11 s, and a second failure in its replica set within that time needed an operator. A node that
crashed a second after each start was never replaced. A move to an unreachable target, or beside followers without a host, never ended, and
blocked the replacement of a dead voter (N583).

## When a node is dead

The directory's silence alone cannot be trusted after 2 s, because the directory may be the one that is cut off or overloaded. The group's
leader must report the same node as silent. The former condition, that it does not replicate to all voters, would have
replaced a node that the directory missed because another voter was slow.

| Decision | Alternative | Why not |
|---|---|---|
| A stopping node tells its partners, whose reports then omit it for 10 s | It tells only the directory | A rolling restart also restarts the directory's leader, and its successor would know nothing |
| Two crashes within 60 s are a loop, by the boot IDs in the reports | Sum the silent time | A node that is back within a second is never silent for a round, and still takes part in no commit |
| A substitute must have reported within 1.1 s | Any live node | A node is live for 2.5 s, so the other nodes of the dead machine would qualify |

Zirconia on 200 processes and 12 cores of a shared machine, with the `dev` profile, regained its replicas 3.3 s after the loss of a machine.
A run in which the machine died during packing took 9.0 s. Packing delays the start of its moves, and that delay also held back their repairs;
it now ends when a voter fails. Three later runs, on a busier host, took 5.1, 5.6 and 3.6 s, as seen in `status`, which lags by about a second.
Their unaffected borders had a p99 of 106, 41 and 42 ms during the repair, against 78, 51 and 41 ms over the whole run. That host was too noisy to show
whether a repair stays within one frame. On a dedicated machine, three release runs had [8 ms before and during the repair](../docs/performance.md#loss-of-a-machine).
Five others on a shared one had 29 to 84 ms, mostly before the fault too, and pauses of 175 to 254 ms. A node that is killed 1 s after each start lost its replicas after 5 s.

## A crash loop is not always worse than the alternative

Independent runs found two cases. A zone that lost its power twice within a minute and then stayed up was emptied at once, so every group had two voters in one
zone for 60 s. A zone now counts as working until its crashes have continued for 10 s, like a silent one. And a lost voter waited up to 60 s while the only spare
had crashed twice, the likely cause of seed 107871 at 04f94b5. Such a node is now the last substitute once it has run for 10 s. It never replaces another node in a crash loop.

## Abandoning a move

The placement returns to the present voters, which then get the ordinary repair. The failed targets go last among the substitutes, and are not excluded,
because one of them may be the only machine left.

The first version took a target's silence for unreachability. A target with syncs of 900 ms was then abandoned, since it gets no heartbeats
before it is a learner, and answers the request for a replica only after its syncs. The leader now probes it. That
failure also showed that `/readyz` passed during the joint configuration that promotes a node which had been about to be replaced.

The directory does not know which nodes have a host. A drain whose leader has only followers without one may therefore first choose a
substitute without one, and takes another minute.
