# N42: `token revoke` denied a token that it had revoked

**Found by** an independent model tester of the fixes to requests. It was an earlier tester's lead.

**Symptom.** With one node isolated, 12 of 24 calls exited 2 with "no token is named", and took effect (`revocation_exits_2_after_revoking.py`).

**Cause.** The command checked the name against the cached list of whichever node answered.

**Fix.** It asks for `GET /v1/tokens?is_linearizable=true`, for which the node first reads the directory. `token list` still works without one.

**Test.** `partitions::revocation_succeeds_although_an_isolated_node_lacks_the_token`.

**Cost.** One read of the directory per revocation, a query parameter, and `Client::list_current_tokens`.
