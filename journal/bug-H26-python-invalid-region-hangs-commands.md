# H26: One invalid Python command made others hang

**Found by** an independent model tester of the clients.

**How it showed.** After a command with an unhashable `region`, 50 valid ones got no result, even after `close`
(`python_invalid_region_hangs_other_commands.py`).

**Cause.** The dispatcher raised in the middle of a group of submissions, and dropped the rest. A `key` that is no UUID raised on
the same thread, at its first failure.

**Fix.** Both fields are checked on the caller's thread. The dispatcher gets only an integer, a valid key and bytes.

**Test.** `test_an_invalid_command_fails_alone`.

**Cost.** Two type checks per command; not measured.
