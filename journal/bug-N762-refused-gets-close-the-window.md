# N762: refused gets stopped a client's other commands

**Found by** an independent tester, on real processes, before the release of the windows.

**Symptom.** One command in 200 read 60 KB. Whenever the region [could retain no more read values](bug-N761-large-reads-block-gets.md), the client
completed no command at all for 4 to 7 s, and shed the plain ones.

**Cause.** Each 503 `overloaded` shrank the region's window, down to 16. Retries keep their slots and go first, so the failing gets held all of them.

**Fix.** In both clients, a command with a `get` that gets this error backs off by itself and frees its slot. The same load then completed at least 37,000 commands in every second.

**Test.** `gets_that_a_region_cannot_retain_delay_no_other_command`, in Rust and Python, timed out before the fix.

**Cost.** During an outage, such commands repeat every 0.5 s, outside the retry budget.
