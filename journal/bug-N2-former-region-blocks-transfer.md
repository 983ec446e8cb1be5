# N2: assets waited for a region that their account had left

**Found by** an independent model tester of the core.

**How it showed.** A price and a transfer waited for as long as an unrelated region was down (`former_region_blocks_transfer.py`).

**Cause.** A settlement entered the outbox to the region of its offer, and a delivery cannot be redirected. Also, only the sender of a carry
told the registry, so after its failure every search led to it.

**Fix.** A settlement is held until a search has found its account. Attempts start alternately at the offer's region and at the registry,
so either may be down. The receiver of a carry reports it too. Followers track arrivals as well, so a new leader repeats the report.

Snapshots store the arrivals, so a leader that loaded one reports them too.

**What remains.** New transfers get 503 until the receiver's next report, for at most 20 s. Reporting each carry at once would add a shard commit to each.

Assets that were already in an outbox to the failed region wait for its return, and no sender can change that. It sees the same silence whether the region lost the
delivery, or applied it and holds it for forwarding. Sending it again elsewhere would duplicate it in the second case, unless every account retained the ID of each
transfer that it has received, for an unbounded time.

**Test.** `assets_reach_an_account_whose_former_region_is_down`. `a_price_needs_no_registry_while_its_payee_stays_in_one_region` guards the earlier behavior.
`a_snapshot_has_the_arrivals_that_a_new_leader_must_report` covers snapshots. `a_transfer_in_the_outbox_to_a_failed_region_follows_its_recipient` is expected to fail.

**Cost.** A price or refund between regions takes one more search and commit. Reports have up to twice the pointers, and a replica keeps about 17 bytes
per carried account, of which up to 14 are in each snapshot. In three alternating runs of `zirconia_trades.toml` (10+10 s), all fixes up to `78daa01` together raised the syncs
from 4,940 to 6,040 per second, and the cores from 5.5 (5.1-6.6) to 5.9 (5.8-7.7). The p99 of a carry between distant regions fell from 9.7 s to 37 ms.
