# N90: refused carries of large accounts held a node's lock

**Found by** a model developer, while reading the fix of H5.

**How it showed.** In the ledger's test harness, each refused carry of an account with 3,800 entries took 0.17 ms. That extrapolates to 0.2 s for a
batch of 1,024, and to 11 s if each command carries 64 such accounts. It was not shown on processes.

**Cause.** A leader limits its work per record by the bytes that it logs. A refused command logs almost nothing, but has already measured and copied its accounts.

**Fix.** Once the refused commands of a record have carried 32 MiB, further carries get 503, with the rest of their batch. Clients retry them.

**Test.** `refused_carries_of_a_large_account_defer_later_carries_of_their_record`.

**Cost.** Such a batch takes several attempts. Commands inside a tick are not limited.
