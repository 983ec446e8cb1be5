# M4: One malformed command failed its whole batch

**Found by:** an independent model tester of the clients.

**Symptom:** Behind a proxy without upgrades, a command with the amount -1 made the 100 valid commands in its batch get 400
(`invalid_command_fails_others_behind_proxy.py`).

**Cause:** `POST /v1/commands` deserialized the batch as one value.

**Fix:** The endpoint splits the array, and parses each command separately, as a command stream does. Only invalid JSON and
the batch's own limits fail the request.

**Test:** `http::limits::malformed_command_of_a_batch_fails_alone`.

**Cost:** A second pass over the body and one allocation per command of a batch; unmeasured. Command streams are unaffected.
