# N480: the check of deliberate bugs stopped before the expected finding

**Found by** a run of `crates/zinc-flux-sim/mutations/check`, which reported `skipped_sync` as not caught.

**Cause.** The check stopped after 60 failing seeds. Without syncs, a power loss nearly always damages an early batch. The log detects that, so the group
stays unavailable, and the seed fails with another finding. At `a7164cab`, 350 of the 2,000 seeds fail, and only seeds 764 and 1447 lose a transfer.
Our first guess was that the end file of one-node worlds hid the loss; skipping its write or its sync as well changed no result in 600 seeds.

**Fix.** If the first 60 failures lack the expected finding, the check runs all 2,000 seeds. The seeds, the patch and its expected finding are unchanged.

**Test.** `mutations/check mutations/skipped_sync.patch`, which fails without the change.

**Cost.** None in the product.
