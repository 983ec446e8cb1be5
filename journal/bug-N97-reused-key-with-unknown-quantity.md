# N97: a reused topology key got no 409 if a quantity was unknown

**Found by** an independent model tester of the fixes to requests.

**Symptom.** Another change under the same key got the first one's 400, or a permanent 503.

**Cause.** The checksum covered the decoded change, and a change with an unknown quantity cannot be decoded.

**Fix.** The HTTP server sends a checksum of the request, which has names instead of IDs.

**Test.** `http::retries::key_of_another_change_gets_409_although_a_quantity_is_unknown` failed without the fix.

**Cost.** The body is serialized and hashed once more; unmeasured.
