# N701: a salvage does not name every lost account

Open, and without an expected-failure test. The report names the region as a risk and logs the units, but can omit the `lost_account` entry.

It occurred in 2 of 25 salvages of six processes, with carries and removals in flight and one outdated survivor of a replica set. In the traced case,
the account had passed through a region that was then removed. Its last forwarding record went to the heir in a commit that was lost, so the
remaining record led to the removed region, which is not a damaged one.

`drop_forwarding_records` in ledger `salvage/accounts.rs` has only those records as evidence. Regions drop them after `location_report_interval_ms`,
and an account that a lost commit created has none. A fix would read the account registry, which a salvage ignores.
