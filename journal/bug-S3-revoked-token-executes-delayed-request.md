# S3: A revoked token's request executed if its body arrived later

**Found by:** an independent model tester of the clients.

**Symptom:** A request whose headers preceded `token revoke`, and whose body came 20 s after it, created units or a new
`admin` token (`revoked_token_executes_delayed_request.py`).

**Cause:** Admission authenticated the headers and then waited up to `io_timeout_ms` for the body, without another check.
Likewise, a change stream rechecked that its token existed, but not its scope, so it outlived the replacement of the token by
one with the same secret. A token could also be named `zinc-flux`, so that its commands looked like notices.

**Fix:** The token, its scope and its confirmation are checked again after every body and before every line of a change
stream. `token create` refuses the name `zinc-flux`. That check is in the endpoint, so stored tokens replay as before, and
can be revoked.

**Test:** `http::access::token_is_checked_again_after_a_delayed_body`, `change_stream_ends_when_its_token_loses_the_scope`
and `token_cannot_take_the_caller_name_of_notices`.

**Cost:** One more acquisition of the node's lock per HTTP request with a body; unmeasured. Command streams are unaffected.
