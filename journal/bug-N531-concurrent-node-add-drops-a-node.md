# N531: concurrent `node add` commands dropped a node from `cluster.json`

**Found by** an independent model tester of the operator's tools, by reading. Another reproduced it on real processes (`n531_concurrent_node_add.py`).

**Symptom.** Of four simultaneous commands two succeeded, and `cluster.json` listed one of their nodes. The others failed with "Directory not empty".

**Cause.** Each command read the file and the configurations, chose an ID and saved the file, without a lock.

**Fix.** The command locks `config/` before it reads either.

**Test.** `concurrent_node_adds_each_enter_the_cluster_file`.

**Cost.** None.
