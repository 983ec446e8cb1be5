# N180: a clock error below 5 s expired offers early

**Found by** an independent model tester of client histories, by reading the code.

**How it showed.** With one node down and one clock 4 s wrong, an offer with `timeout_s` 5 was refused after 2.5 s
(`n180_small_clock_error_expires_offers.py`).

**Cause.** A peer's reading within 5 s confirmed the node's own clock, which then won the tie between two clocks.

**Fix.** The confirmation stores both clocks. Together they still exclude a clock that steps later, and otherwise leave the tie, which
ends no offer early.

**Test.** `one_of_two_clocks_that_is_slightly_ahead_expires_no_offer`, which fails without the fix.

**Cost.** During such a tie, an offer lasts longer by up to the difference, as the manual says.
