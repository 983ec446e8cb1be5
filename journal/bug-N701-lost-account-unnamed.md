# N701: a salvage did not name every lost account

The report named the region as a risk and logged the units, but could omit the `lost_account` entry. That occurred in 2 of 25 salvages of six processes, with carries and removals
in flight and one outdated survivor of a replica set.

**Causes.** Forwarding records were the only evidence. Regions drop them after `location_report_interval_ms`, and an account that has never moved has none. A record that
led to a removed region was also ignored, although that region's heir was damaged.

**Fix.** A salvage with a risk reads the most recent replica of each shard of the registry. It reports every account without a copy whose latest pointer leads to a damaged region,
or to a removed region with a damaged heir. The registry does not learn whether a grant was used, so the description then says "may have created".

**What no design can name.** If the shard's surviving replicas lack the commits too, no disk has the account's ID. That needs two lost disks of the shard's group, and the manual states it.

**Test.** `report_names_lost_accounts_without_forwarding_records`.
