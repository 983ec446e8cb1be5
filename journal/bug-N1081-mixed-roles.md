# N1081: a node with the wrong role joins a world of storage nodes

**Reproduction:** Run `up --nodes 3 --hosts 3`. Kill node 0, delete `role = "storage"` from its `node.toml`, and start it again.

**Symptom:** The node is `ready`, and balancing returns its regions to it. No remote host can take them. `status` lists them as without a host, but not
the cause, which only the hosts' logs name. Commands and audits continue, and nothing is lost.

**Cause:** Nodes do not report their role, so nothing compares them.

**Possible fix:** Add the role to `NodeReport`. List a node whose role differs from the majority's as a problem, and give it no leadership.
