# S4: `node add` gave the new node a bootstrap token that was replaced

**Found by:** an independent model tester of the operator's tools.

**Symptom:** After the token was replaced on every node and in `cluster.json`, an added node accepted the old token and
refused the new one (`node_add_restores_replaced_token.py`). It also got seeds that had been removed.

**Cause:** `node add` copied all settings from the operator's copy of the first node's file, which no procedure updates.

**Fix:** The copied token must accept the one in `cluster.json`. Otherwise the library refuses, and the command asks the
cluster whether the cluster file holds the bootstrap token. If so, the node gets its hash, and else no bootstrap token.
Always writing that hash was rejected: it would give a token from `token create` every scope and make it irrevocable. Seeds
that `cluster.json` no longer lists are replaced by nodes that it does list.

**Test:** `deployment::node_add_grants_only_the_bootstrap_token_that_is_in_use` and
`node_add_replaces_the_seeds_that_left_the_cluster_file`.

**Cost:** After a replacement of the token, `node add` needs one reachable node. `GET /v1/tokens` gains
`is_bootstrap_caller`.
