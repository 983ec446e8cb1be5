# N200: Clients behind a load balancer stay on an isolated node

**Found by** an independent model tester of the clients (`load_balancer_pins_isolated_node.py`).

**Symptom.** With one URL behind a TCP load balancer, every command and read of both clients failed after their node was cut off from its peers. Two
nodes were ready.

**Cause.** The node kept answering pings and 503, so each retry reused a connection to it.

**Fix.** A node whose tokens are unconfirmed, or that is removed, closes the connection after a 503, and closes its command streams at the second of
two checks that are at least 1 s apart. The server does it, so that every client benefits. Nodes that are cut off together confirm each other;
that is [N301](bug-N301-load-balancer-pins-minority-node.md).

**Test.** `http::stream::isolated_node_closes_its_connections`.

**Cost.** Clients of an isolated node reconnect. Each 503, and each second with stream input, takes the node's lock once more.
