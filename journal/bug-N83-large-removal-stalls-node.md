# N83: the removal of a million accounts stalled other regions

**Found by** an independent model tester of the registry (`million.py`).

**Symptom.** On a machine with two to four runnable threads per core, other regions' commands timed out for up to a minute. No data was lost.

**Cause.** A node built, decoded, checked and applied the merge payload under its lock, and each failover that this caused repeated the work.

**Fix.** The heir takes a payload in one record, so that no cut holds a part of a region. Dividing it would need a partly inherited state in
cuts, backups and replaced removals. Deliveries already have all of that, so a stopped region with over 1 MiB of accounts now
refuses `Seal`, and delivers them to its heir 128 at a time. The directory repeats `Seal`, which also restarts the work under a new leader.
The payload then has no accounts.

**Cost.** The registry learns of 16,384 moved accounts per second and node, which paces a large removal. Once accounts have left, another heir gets only the rest.

**Tests.** `topology::heirs::heir_applies_the_accounts_of_a_large_region_in_parts` was expected to fail before. `idle_accounts::removal_sends_accounts_on_disk_to_the_heir_across_a_failover`
kills the leader meanwhile, and most simulator seeds remove regions this way.
