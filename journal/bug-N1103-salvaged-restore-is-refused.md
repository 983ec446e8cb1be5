# N1103: A restored world that is salvaged before it is archived is refused

**Reproduction.** Run `restore --from URL`, `salvage --output FILE` and `up --restore FILE`. `archive run --to URL` then exits with 2: the world
`was neither restored from one of its cuts nor salvaged from it`.

**Cause.** The world's `input_checksum` is that of the salvage, and the manifest has never seen its ancestor.

**Fix.** The [record of a salvage](bug-N1062-salvage-drops-history.md) has the salvaged world's `input_checksum`. The archive admits that world first, with the
history that the salvage has saved.

**Test.** `archive::lineage::restored_world_that_is_salvaged_before_it_is_archived_continues_the_archive`.
