# H12: `export` writes a file that the import refuses

**Found by** an independent model tester of backups, and by one of the host interfaces
(`export_of_crowded_region_is_not_importable.py`, `zero_bound_export.py`, `create_world_skips_limits.py`).

**Symptom.** The import refused a region above 64 MiB, a link bound of 0, and a value above 64 KiB.

**Cause.** The import applied the limits of commands, which arrivals and merges exceed, and the range of a quantity's default
bound to each link. `create_world` applied no limits.

**Fix.** `RegionContents::validate_within` checks exports, imports, additions and `create_world`. New contents have the limits of
commands. An export has eight times those of a region, for arrivals and the parcels in transit, and the command fails beyond them.
A link's bound may be 0.

**Test.** `import::tests::link_bound_has_the_range_that_a_tick_may_set`,
`export_may_exceed_the_limits_of_commands_as_arrivals_and_merges_do` and `creation::contents_beyond_the_limits_are_refused`.

**Cost.** `create_world` refuses oversized contents that it accepted. A world that already holds a value above 64 KiB cannot be
exported until that is replaced.
