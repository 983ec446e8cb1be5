# N412: one wrong clock made `sources --since` omit sources

**Found by** an independent model tester of the core, on three processes.

**How it showed.** The clock of the directory's leader was an hour behind. `sources --since 1h` reported 1 unit instead of 1,001,
and claimed to count from an audit of an hour ago.

**Cause.** An audit was dated by that one clock, and the command subtracts the audit whose date is closest to its start.

**Fix.** The leader uses its peers' median if most of them contradict its clock by 5 s, as it does for the keys that it generates.

**Test.** `one_wrong_clock_misdates_no_audit`, which fails without the fix.

**What remains.** Of only two known clocks, neither can be shown to be wrong, so the leader uses its own. `one_of_two_clocks_misdates_no_audit`
is expected to fail.

**Cost.** None.
