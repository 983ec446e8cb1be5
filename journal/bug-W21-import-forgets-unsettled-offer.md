# W21: an imported account could close while its price was undelivered

**Found by** an independent model tester of backups.

**How it showed.** After an export and an import, `made_offers` was empty and `close_account` got 200 (`import_forgets_unsettled_offer.py`).

**Cause.** The import recorded made offers only for open offers, not for undelivered settlements.

**Fix.** `Message::find_made_offer` covers both. Existing exports need no change.

**Test.** `imported_world_keeps_state_trades_and_topology` checks `made_offers`.

**Cost.** None.
