# N301: Clients behind a load balancer stay on nodes that are cut off together (open)

**Found by** an independent model tester of the clients' fixes (`load_balancer_pins_minority_node.py`).

**Symptom.** With one URL behind a TCP load balancer, all commands and reads of both clients failed for 30 s, although a new connection worked. Their
node was cut off together with another one.

**Cause.** The two nodes confirm each other's tokens, so [N200](bug-N200-load-balancer-pins-isolated-node.md)'s fix closes no connection.

**Why it is open.** No fix was built. The nodes cannot tell a partition from the loss of the directory, during which commands must continue. Closing a
stream after any 503 would interrupt the commands of healthy regions.

**Test.** `nodes_that_are_isolated_together_close_their_connections`, expected to fail. It shows that such a node fails a command which the majority
executes, and asserts the access status on which the HTTP server closes connections. It has no socket, so a fix in the clients would need another test.
