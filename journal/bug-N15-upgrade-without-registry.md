# N15: a world that is upgraded beside a lost node gets no registry

**Found by** an independent model tester of backups and upgrades (`upgrade_with_lost_node_has_no_registry.py`).

**Symptom.** With two of three nodes upgraded from format 1, creations and lookups got 503, and `status` did not say why.

**Cause.** Shards were placed only on a replica set of three live nodes. `status` examined only existing shards.

**Fix.** In a running world without such a set, a shard is placed on two live nodes, and moves to a whole set once one is usable.
Creating it on three nodes beside a silent one was rejected, because that one could hold an earlier replica. `status` reports a
registry without shards.

**Test.** `format_fixtures::lost_node::registry_starts_on_two_nodes_and_gains_the_third`. It times out without the placement on two nodes,
and without the later move.

**Cost.** Such a shard has two replicas until a third node runs, like the world's other groups.
