# N593: A test assumes that a region is removed within 3 s

**Found by** repeated runs of the runtime tests on an overloaded machine, and with delayed syncs.

**Symptom.** `a_removed_region_resolves_a_command_whose_reply_was_lost` failed in its setup, because the removal's `is_complete` was false.

**Cause.** The test was wrong. `change_topology` waits for up to 3 s, and the change then continues by itself.

**Fix.** The setup follows the change with `await_topology_change`, as the manual describes. The test's assertion is unchanged.

**Test.** The same test, with delayed syncs.

**Cost.** None.
