# H20: offers never expired after their recipient was merged

**Found by** independent model testers of topology and trades.

**How it showed.** An offer of 10 s was still open after 45 s (`offer_never_expires_after_account_merge.py`, `merged_account_offer_never_expires.py`).

**Cause.** `replace_account` indexed the merged account's expiries, and then removed the previous account's identical ones.

**Fix.** It removes them first. The index is not stored, so affected offers expire after the upgrade.

**Test.** `the_offer_of_the_resident_copy_expires_after_a_merge`.

**Cost.** None.
