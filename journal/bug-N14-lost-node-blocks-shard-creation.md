# N14: a node that was lost during the upgrade blocked account creation

**Found by** an independent model tester of backups and upgrades (`n14_node_loss_during_upgrade_blocks_registry.py`).

**Symptom.** A node was lost between a shard's placement and its creation. Every account creation then got 503.

**Cause.** The creator must ask all of the shard's nodes for an earlier group, and an uncreated shard never moved, because that could
give it two histories.

**Fix.** The directory logs a new attempt on usable nodes, with a first term above the earlier attempts. Nodes delete replicas below
that term, as for added regions. A shard serves only on a node whose view confirms its creation, and that view has the term.

**Test.** `creation::shard_whose_node_is_lost_before_its_creation_is_created_elsewhere` failed without the fix.

**Cost.** One directory command in format 3.
