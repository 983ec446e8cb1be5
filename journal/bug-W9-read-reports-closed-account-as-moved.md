# W9: a region's read reports a closed account as moved

**Found by** an independent model tester of clients' histories, and by one of trades (`read_locates_closed_account.py`,
`region_read_reports_closed_account_as_moved.py`).

**Symptom.** For up to 2 s after a lookup had answered `account_not_found`, the former region answered `account_moved`.

**Cause.** A retained parcel ended the read, although a sender retains a delivery after its arrival.

**Fix.** The read asks the receiver, as a lookup does.

**Test.** `registry::retained_parcel_of_a_closed_account_answers_no_read`.

**Cost.** Such a read needs the receiver, and gets 503 if that is unreachable.
