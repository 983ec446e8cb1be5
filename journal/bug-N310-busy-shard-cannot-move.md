# N310: a busy registry shard could not leave its leader

**Found** by the simulator: seed 4014030 at `13ce6f5`, one of 72,000 new seeds. After a machine loss, a shard stayed on two voters, went through
93 terms in 37 s, and left commands unanswered. It was not shown on real processes.

**Cause.** The directory asks a leader that is outside its group's new nodes to hand over. A region stops proposing first, but a shard and the
directory did not. With a claim logged every few milliseconds, the successor campaigned with a shorter log than its voters had, and lost.
The old leader then won the next term and was asked again. Each round interrupted the shard, and a third replica was never added.

**Fix.** `Replication::resign_leadership` ends the leader's proposals when it starts the handover, as the handovers that Raft starts by itself
already did. The executor uses it for shards and the directory. No other caller keeps proposing.

**Test.** `registry::handover::busy_shard_leaves_a_drained_node_in_one_election`. Without the fix, the move takes six terms.

**Cost.** Requests that are in flight at such a handover are repeated at the new leader. Not measured.
