# S1: a revoked token became valid again

**Found by** independent model testers of the clients and of operations.

**Symptom.** `token create` timed out on a paused node and succeeded on another. After the revocation the node resumed, and every node
accepted the token (`paused_node_restores_revoked_token.py`, `delayed_creation_revives_revoked_token.py`).

**Cause.** Administrative requests were idempotent only while nothing changed between two copies. Nothing linked a copy to its request.

**Fix.** The client sends one UUIDv7 per call. `DirectoryCommand::Keyed` stores its result, and a later copy only reads that. A host's
request without a key gets one at its node, because a retransmission to the next leader is a copy too. The directory keeps 4,096 keys, evicts
the earliest date, and refuses every key up to it. At most 1,024 are dated ahead, so a fast clock expires no correct key.

Rejected: records of revocations, which do not stop a late revocation from deleting a newer token; and a deadline in the request, which
lets a clock decide.

**Test.** `request_keys::late_copies_neither_restore_a_revoked_token_nor_revoke_a_new_one`, and `http::retries`.

**Cost.** One log variant and one snapshot field in format 3, about 25 bytes per key and at most 1 KiB per refusal. Time is unmeasured.
