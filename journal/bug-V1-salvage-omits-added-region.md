# V1: a salvage omits an added region from its risks

Open. The cause is unknown.

`ZINC_FLUX_SEEDS=586..587 cargo test --workspace --test salvage` fails at af6eac6, as the only one of seeds 300 to 3299. The salvage reads three
of seven nodes, and no replica of the directory. It takes a log of the added region 1000000 that ends at index 1, and names no risk for it, although
an unread node has applied index 19. Seed 107867 of the `seeds` example at 04f94b5 lacks one entry of the added region 1000009.

Both salvages had adjustments, so they needed `--accept-data-loss`. Whether the omission can also occur without any other risk is unknown.

Unverified hypothesis: the read replica belongs to an abandoned attempt of the addition, or to a group that still had one voter. `find_risk` in
cluster `control/salvage/plan.rs` then sees no missing quorum. A fix would count every region with such a log as at risk.
