# N422: The C header said that a command with an unknown outcome was not executed

**Found by** an independent model tester of the clients and hosts.

**Symptom.** After a tick had stayed open for 6 s, `zf_reply_get_command_result` returned `UNAVAILABLE`, and the command was applied. Its
documentation, also in C#, said "not executed", so a host could repeat the command with a new key. Rust's `CommandError` said the same.

**Cause.** The comments contradicted `ZfStatus` and the manual, which describe the behavior correctly.

**Fix.** They name the results whose outcome is unknown. No behavior changed, so there is no new test.
