# N205: Two tokens can share a secret

**Found by** an independent model tester of the clients (`revoked_secret_of_second_token_stays_valid.py`).

**Symptom.** A `read` token that was created over HTTP with another token's secret could create units, also after its revocation.

**Cause.** The directory compared only names, and a node uses the first token with the secret's hash.

**Fix.** The directory's leader refuses the creation with 409, and a node refuses its bootstrap token as a secret with 400. The log's records replay
as before, so existing pairs remain. Two creations that were uncommitted at the same moment were not compared; see N300.

**Test.** `http::access::a_secret_belongs_to_one_token`.

**Cost.** None.
