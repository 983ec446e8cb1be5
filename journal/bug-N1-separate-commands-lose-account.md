# N1: separate commands on a new account make the registry lose it

**Found by** an independent model tester of clients' histories (`concurrent_creation_and_carry_duplicate_account.py`).

**Symptom.** A `source`, a `carry` and a `require_account` for one new ID within 20 ms left a live account with 404, and the ID
was created twice.

**Cause.** That of [L4](bug-L4-registry-loses-account.md): a search missed the uncommitted creation and carry, and its `Absent`
dropped the forwarding record.

**Fix.** That of L4.

**Test.** L4's tests. `registry_equals_the_regions_accounts_at_quiescence` sends these operations both as one command and as
separate ones.

**Cost.** None beyond L4's.
