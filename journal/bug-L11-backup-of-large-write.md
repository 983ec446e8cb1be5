# L11: a verified backup stops every node that restores it

**Found by** an independent model tester of the host API (`backup_of_large_write.py`).

**Symptom.** A backup whose marker shared a record with a command of 10^19 units passed `--dry-run`. Its restore stopped all nodes.

**Cause.** Replicas read the writes since a checkpoint as signed values, so the leader checkpoints after 2^61 logged units. It did
that at the end of the record, but a cut's snapshot is taken at the marker inside it. The verification summed only totals.

**Fix.** A marker that retains state first writes the checkpoints that would end the record. Backup, restore and export decode a
snapshot with `decode_cut_snapshot`, which folds the writes into the cells and requires the logged total. A cut has no unlogged
flow, so that is exact, and an affected backup of 0.2.0 now restores whole.

**Tests.** `replay::cut_in_the_record_of_a_large_write_can_be_restored`, `format_2_cut_with_a_large_write_opens_whole` and
`cut_with_an_overdrawn_cell_is_refused` (ledger).

**Cost.** One pass over a snapshot's writes and border cells, not measured. No change of format.
