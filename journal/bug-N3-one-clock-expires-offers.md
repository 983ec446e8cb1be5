# N3: one clock that was ahead expired offers

**Found by** an independent model tester of the history.

**How it showed.** With one node down and one clock 2 h ahead, a restart refunded offers with `timeout_s` 3,600 after seconds
(`one_wrong_clock_expires_offers.py`).

**Cause.** A restarted node knew two clocks, and had no earlier agreement that could break the tie. The later clock won, which is
right for keys and wrong for expiry.

**Fix.** A tie yields both values. Expiry and acceptance use the earlier one; keys and the expiry time of a new offer use the later one.
Two clocks cannot show which is wrong, so one direction of error must remain. A late expiry can be replaced by `cancel_offer`; an early one
cannot be undone.

**Test.** `one_of_two_clocks_that_is_ahead_expires_no_offer`. `one_of_two_clocks_that_is_behind_shortens_no_new_offer` guards the other direction.

**Cost.** During such a tie, a clock that is behind delays expiry, and the offer can be accepted meanwhile.
