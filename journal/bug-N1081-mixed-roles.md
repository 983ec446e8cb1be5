# N1081: a node with the wrong role joins a world of storage nodes

**Reproduction:** Run `up --nodes 3 --hosts 3`. Kill node 0, delete `role = "storage"` from its `node.toml`, and start it again.

**Symptom:** The node is `ready`, and balancing returns its regions to it. No remote host can take them. `status` lists them as without a host, but not
the cause, which only the hosts' logs name. Commands and audits continue, and nothing is lost.

**Cause:** Nodes do not report their role, so nothing compares them.

**Fix:** Reports have the role. `status` names a node whose role differs from the majority's, and the directory transfers no leadership to it. It still votes and can win an election, because
refusing it would cost its groups a replica. A region that it wins has no remote host until the leadership moves.

**Test:** `node_that_restarts_with_another_role_is_named_and_gets_no_regions`.
