# K24: a node with an empty disk advised `init`

**Found by** the promise check.

**Symptom.** A node with an empty disk that had reached no peer answered `status` with no world, and advised `init`.

**Cause.** The node asked only the members of its own view, which was empty.

**Fix.** `f12b67a`, which 0.2.0 already has, asks the seeds too and names the silent ones. The entry in the list of known bugs was outdated:
with real processes, an emptied seed or other node, beside running or paused peers, never gave that advice on 0.2.0 or 0.3.0.

**Test.** `http::retries::isolated_node_with_an_empty_disk_lists_nothing`, which was not seen to fail.

**Cost.** None.
