# One voter per zone

**Problem.** The loss of one of three racks on 1,000 nodes left 15 regions down for good. Every placement spanned three racks, but a move
first changed the voters to the old leader and two of the targets, and one of those could be in the leader's rack. `zone_loss.toml`
showed it in 3 of 6 fault times. Balancing, the registry's shards and added regions also reused existing replica sets, including
those that an outage had left in two racks.

## The steps of a move

| Option | Result |
|---|---|
| The leader stands in for the target in its own rack | Safe, and the first fix. But if the new leader is in that rack, the region needs two changes and two handovers, and one of the other two targets must lead in between. Beside storage nodes without hosts, such a move never ends |
| Change directly to the placement, and let the leader hand over inside the joint configuration | Chosen. The only sets of voters are placements, so the rule needs a check only where those are planned. One change and one handover |

The replication crate already let a leaving leader hand over, but at once, which rewinds up to a second of interior flow. It now leaves
that to its caller for 8 s, which logs a field checkpoint first. A leader that a failover elects inside such a configuration does not wait.

## When a group does without a zone

Two voters in one zone trade a missing replica for exposure to the loss of that zone. Doing so after the 2 s of a single node would copy the
whole world twice after every brief outage, so a zone gets 10 s. That also solves a race: the nodes of a dying zone pass the timeout up to a
second apart, so the first would be replaced by the others.

Replacement and the return to three zones were two planners, and the shards had a third. They are now one function, which groups the
repairs by their surviving nodes. It plans all repairs in one round and leaves the pace to the leaders, because each round with changes
sends every node most pages of the view.

A pin on two nodes of one zone is refused. A warning would leave P10 false by default for anyone who mistypes a node. The drain of a zone's last
node is allowed, because that is how a zone is retired; `status` then reports the exposure.

## Checks

The simulator checks every configuration that a leader applies against the faults that it injected, and not against the directory's opinion.
The mutation `move_through_one_zone` restores the old path; the check reports it, and some of those runs lose a quorum.

The example `zone_loss` stops a zone after a random number of steps of a move. A step is one replica's append or application of a
configuration, or its entry into a term, because the `raft` crate applies a configuration only once the replica learns of its commit.

| 1,000 schedules | Median | p99 | Longest |
|---|---|---|---|
| Longest outage of any group | 242 ms | 542 ms | 662 ms |
| Three replicas for every group | 10.6 s | 11.3 s | 11.4 s |
| Three zones after the return | 1.0 s | 2.0 s | 2.1 s |

None lost data or needed an operator, and 322 hit a joint configuration. On real processes (`dev` profile, 8 cores of a shared machine), `zone_loss.toml`
paused regions for 223 ms at the median and at most 548 ms, and had three replicas after 11.6 s.

Thirteen schedules miss 500 ms. In two, seeds 402 and 945, a survivor's syncs take over 40 ms, and it gives a peer eight syncs to answer.
In the others a survivor has 50% CPU steal, for which the example's limit was briefly raised to 1 s. It is 500 ms again, so the example fails on all 13. We guessed that the 300 ms before an idle peer's first
probe was the cause. With 200 ms, 4 of 400 schedules missed instead of 6, and the median stayed at 232 ms, so that was reverted. The likelier cause is that an
observer does not count its own pauses against a peer, and restarts a part of the timeout after each. That rule keeps an overloaded
machine from causing failovers, so it stays.
