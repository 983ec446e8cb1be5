# N2: assets waited for a region that their account had left

**Found by** an independent model tester of the core.

**How it showed.** A price and a transfer waited for as long as an unrelated region was down (`former_region_blocks_transfer.py`).

**Cause.** A settlement entered the outbox to the region of its offer, and a delivery cannot be redirected. Also, only the sender of a carry
told the registry, so after its failure every search led to it.

**Fix.** A settlement is held until a search has found its account. Attempts start alternately at the offer's region and at the registry,
so either may be down. The receiver of a carry reports it too. Followers track arrivals as well, so a new leader repeats the report.

Two cases remain. Assets that were already in an outbox to the failed region wait, because it may have applied them. Arrivals are not
stored, so searches also wait if the receiver's new leader loaded a snapshot that was taken between the arrival and its report.

**Test.** `assets_reach_an_account_whose_former_region_is_down`. `a_price_needs_no_registry_while_its_payee_stays_in_one_region` guards the earlier behavior.

**Cost.** A price or refund between regions takes one more search and commit. Reports have up to twice the pointers, and a replica keeps about 17 bytes
per carried account. All are unmeasured.
