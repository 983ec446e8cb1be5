# N300: Tokens that are created at the same time share a secret

**Found by** an independent model tester of the clients' fixes (`concurrent_tokens_share_a_secret.py`).

**Symptom.** Two concurrent requests created two tokens with one secret in 13 of 20 rounds, with the effects of N205.

**Cause.** The directory's leader compared the secret only with the committed tokens.

**Fix.** An appended variant of the directory's command compares the secret when it is applied. The earlier variant replays as before.

**Test.** `access::concurrent_creations_cannot_share_a_secret`.

**Cost.** One more variant in the directory's log of format 3.
