# N158: `export` writes two offers with one ID, which the import refuses

**Found by** an independent model tester of restores, in the code, and reproduced by another.

**Symptom.** Two copies of a duplicated account each made offer 9 to another recipient. After `account merge`, `export` exited 0 with a file
that could not be imported (`export_with_repeated_offer_is_not_importable.py`).

**Cause.** Only the import checked the IDs of offers.

**Fix.** `export` fails and names the offer, as it does for two accounts with one ID.

**Test.** `export_refuses_two_offers_of_one_account_with_one_id` failed without the check.

**Cost.** No export is possible until one of the offers is settled. Backups are unaffected.
