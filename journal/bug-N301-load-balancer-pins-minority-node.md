# N301: Clients behind a load balancer stayed on nodes that were cut off together

**Found by** an independent model tester of the clients' fixes (`load_balancer_pins_minority_node.py`).

**Symptom.** With one URL behind a TCP load balancer, all commands and reads of both clients failed for 30 s, although a new connection worked. Their
node was cut off together with another one.

**Cause.** The two nodes confirm each other's tokens, so [N200](bug-N200-load-balancer-pins-isolated-node.md)'s fix closed no connection.

**Fix.** A node cannot tell a partition from the loss of the directory, during which commands must continue. Once the directory has been silent for 5 s, it
therefore closes only the connections and command streams that get a 503, also within a batch. With five processes in two partitions, the Python client's
command failed after 30 s before the fix, and committed after 6 s with it.

**Test.** `http::stream::nodes_that_are_isolated_together_close_connections_that_get_503`. `nodes_that_are_isolated_together_close_their_connections` expected
the node to become `Unconfirmed`, which would have stopped commands without the directory. It now asserts that the directory is silent for that node, and not
for one in the majority.

**Cost.** While the directory is down, a stream that also serves an unavailable region closes up to once per second, and its client repeats the other
unanswered commands with their keys.
