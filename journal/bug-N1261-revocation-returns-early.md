# N1261: a token change returned early after a failover of the directory

**Found by** reading the code behind `token_changes_hold_on_every_node_when_the_command_returns`, which had failed once under disk stalls.

**Symptom.** `token revoke` could return while a running node still accepted the token, for up to the 1 s that the manual allows after a commit.

**Cause.** The response waits until the directory lists no live node with an older view. A new leader has no reports, so it listed none.
A sync of over 1 s makes a leader hand over, so a stall of the token's own entry can cause that.

**Fix.** During its first 2.5 s, a leader also lists the members that have not reported. The removal of a region already did that, and now shares the code.
The first version also applied it to new borders. A recalled region then waited 2.5 s for the lost leader, which `recall_for_a_topology_step_rewinds_nothing` showed.

**Test.** `request_keys::new_directory_leader_lists_a_node_that_has_missed_a_revocation`, which fails without the change.

**Cost.** While a node is down, a token change just after a failover of the directory takes up to 2.5 s.
