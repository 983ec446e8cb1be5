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

About 1% of those schedules miss 500 ms, all of them beside a survivor with 50% CPU steal. We guessed that the 300 ms before an idle peer's first
probe was the cause. With 200 ms, 4 of 400 schedules missed instead of 6, and the median stayed at 232 ms, so that was reverted. The likelier cause is that an
observer does not count its own pauses against a peer, and restarts a part of the timeout after each. That rule keeps an overloaded
machine from causing failovers, so it stays.
