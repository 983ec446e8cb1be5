# K17: a cancellation that overtook its offer was dropped

**Found by** a model review of the manual, which stated it as a limit.

**How it showed.** An offer that was delayed for minutes could be accepted after its acknowledged cancellation.

**Cause.** The offering account abandoned a cancellation after 100 misses.

**Fix.** It repeats the cancellation until the offer is settled. `miss_count` stays in the encoding.

**Test.** `a_cancellation_outlasts_any_delay_of_its_offer`.

**Cost.** The cancellation of an offer that a lossy recovery lost (K20) repeats indefinitely, with a few small records about every 0.6 s.
