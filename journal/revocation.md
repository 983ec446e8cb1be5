# Revoking nodes and tokens

## Problem

`node remove` only moved replicas away. The node's certificate still opened peer connections, on which it could submit any
request, and its `node.toml` held a token with every scope. A node without the directory asked one random seed or group
partner for a newer view every 1.5 s, and accepted stored tokens without a time limit. A node that was down during a
revocation accepted the token again after its start, and queued the request until it had connected.

## Removed nodes

| Option | Result |
|---|---|
| A certificate revocation list | Rejected: it needs the authority's key, which no node has, and a file on every node |
| Refuse the IDs that the stored view lists as removed | Chosen. A certificate names one ID, and the view is already durable |
| Make the removed node exit | Rejected: supervisors restart it, and `up` treats an exit during its start as a failure. It answers 503 |

A refused node gets no view, so it would report a healthy cluster as unreachable. The refusal therefore carries the version
of the peer's membership, and the node counts as removed until its own view reaches that version. `configure` writes only the
hash of the bootstrap token; otherwise the removed machine could activate itself over HTTP.

## Tokens

| Option | Result |
|---|---|
| Tokens expire without the directory | Rejected: commands must continue without it |
| Every forwarded request carries the token version | Rejected: it adds bytes to every command, and each new token causes refusals until all nodes have it |
| Without the directory, compare versions with every peer that sends a packet | Chosen. It costs nothing while the directory answers, and otherwise two probes per peer and second |

A probe also confirms the tokens for 5 s, which closes the window after a start and at the end of a partition. A group of
nodes that all missed a revocation still accepts the token for the regions that it can commit to; preventing that would
require the directory.
