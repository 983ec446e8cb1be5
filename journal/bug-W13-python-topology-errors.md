# W13: Python's topology calls reported no effect for a change that took effect

**Found by** an independent model tester of the clients.

**How it showed.** `remove_region` raised 403 or `UnavailableError`, and the region was removed
(`python_topology_change_raises_403_after_acceptance.py`, `python_topology_change_hides_unknown_outcome.py`).

**Cause.** An error while waiting for an accepted change was raised like a refusal. The retry loop did not know the change's key,
so it treated the request as a read.

**Fix.** Once a change is accepted, the call returns its progress whatever the wait gives. Before that, an attempt that may have
executed makes the error `OutcomeUnknownError`, unless the directory's own refusal follows. The calls take `key`, so that a retry
is safe.

**Test.** `test_an_accepted_topology_change_raises_no_error` and the two tests after it in `test_errors.py`.

**Cost.** A program that caught `UnavailableError` from these calls must also catch `OutcomeUnknownError`.
