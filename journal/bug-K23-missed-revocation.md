# K23: nodes that missed a revocation or a removal accept that token or node

**Found by** the developers, who listed it as a limit of [revocation](revocation.md).

**What cannot be fixed.** Tokens must work without the directory. Nodes that reach only each other receive the same packets whether
the directory is down, or is running behind a partition and has revoked a token or removed a node. They must serve in the first case, so
they serve in the second. `nodes_that_all_missed_a_revocation_refuse_the_token` and
`node_that_missed_a_removal_refuses_the_removed_node` are expected to fail.

**What that argument does not cover.** A model review found two cases.

| Case | Fix | Test in `access`, which failed without it |
|---|---|---|
| An answer confirmed the tokens for 5 s from its arrival, however long it had waited for a paused or cut-off node | The 5 s start when the question was sent, and a peer's own question confirms nothing | `delayed_answer_of_a_peer_confirms_no_token` |
| A node had heard of newer tokens, could not fetch them, and was confirmed by an outdated peer | After 500 ms it answers 503 until it has them or the directory answers | `node_that_hears_of_a_revocation_and_cannot_fetch_it_refuses_the_token` |

**Cost.** A probe carries a time. Without the directory, a node refuses stored tokens if the only peer with newer ones fails between
its probe and the fetch.
