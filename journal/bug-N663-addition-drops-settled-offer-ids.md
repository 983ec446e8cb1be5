# N663: `region add` drops settled offer IDs

**Found by** an independent model tester of the fix of [K18](bug-K18-reused-offer-id.md). No release has it.

**How it showed.** `region add --import` accepted an account with `settled_offers`, which could then reuse those IDs.

**Cause.** An addition has no field for them, and its list of refused fields lacked the new one.

**Fix.** The file is refused, with its line and field, like one with offers or state versions.

**Test.** `addition_refuses_settled_offer_ids`.

**Cost.** None.
