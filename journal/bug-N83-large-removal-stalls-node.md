# N83: the removal of a million accounts stalls other regions (open)

**Found by** an independent model tester of the registry (`million.py`).

**Symptom.** On a machine with two to four runnable threads per core, other regions' commands timed out for up to a minute. No data was lost.

**Cause.** A node builds, decodes, checks and applies the merge payload under its lock, and each failover that this causes repeats the work.

**Open.** The heir takes all of a payload in one record, so that no cut holds a part of a region. Dividing it needs a partly inherited state in
cuts, backups and replaced removals. We have not attempted that. Carrying the accounts away before the removal avoids the stall.

**Test.** `topology::heirs::heir_applies_the_accounts_of_a_large_region_in_parts` is expected to fail. It shows the cause, because virtual time omits the work.
