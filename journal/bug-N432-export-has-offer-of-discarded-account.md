# N432: an export with the offer of a discarded account could not be imported

**Found by** an independent model tester of the operator's tools (`n432_export_of_lost_seller_is_not_importable.py`).

**Symptom.** A lossy recovery discarded an account whose offer was open in another region. Audits balanced again and `export` succeeded, but the import
said "offer: account 7 is not defined", until the offer had ended.

**Cause.** The import required the offering account, which catches a mistake in a written file. It also refused more than 1,024 offers of one account, which a merge can leave.

**Fix.** A file with `exported_from` is exempt from both checks, as from the other limits of commands ([H12](bug-H12-export-not-importable.md)). The price or the refund is then
held for the absent account, as in the exported world.

**Test.** `export_may_have_the_offers_of_a_discarded_or_merged_account`.

**Cost.** An edited export no longer reports a misspelled offering account.
