# N95: a token change got 204 while the old tokens applied

**Found by** an independent model tester of the fixes to requests.

**Symptom.** In 2 of 2,458 changes under faults, the node that answered then refused the new token or accepted the revoked one.

**Cause.** The node assumed that the new view precedes the response. The directory pushes none before a stored result, and a push
can be lost.

**Fix.** The node reads the view from the directory before it answers, and answers 503 if it cannot.

**Test.** `request_keys::stored_result_of_a_revocation_follows_the_view` failed without the fix.

**Cost.** One more round trip per token change.
