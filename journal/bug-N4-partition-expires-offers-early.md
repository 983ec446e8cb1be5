# N4: offers that are made just after a partition expire early

**Found by:** an independent model tester of the history, from an earlier lead.

**Symptom:** With correct clocks, an offer with `timeout_s` 2 was refused after 1.0 to 1.5 s.

**Cause:** A clock reading that TCP delivered late was dated by its arrival. The group's median then lagged by the length of
the partition, and the expiry time was computed from it.

**Fix:** A reading that is more than 250 ms behind its predecessor counts only if that lag stays constant for 1 s. The delay
of queued packets shrinks instead.

**Test:** `clocks::tests::a_reading_that_is_behind_counts_only_if_it_persists`, which fails without the fix.

**Cost:** A peer's backward step is noticed 1 s later. A delay below 250 ms, or one that grows gradually, still shortens an
offer by that much.
