# L3: an out-of-range flux survives its rollback

**Found by** an independent model tester of the host API (`sparse_flux_panic.py`).

**Symptom.** One `apply_fluxes` call panicked inside the library. The rollback kept the call's first flux, a command spent
those units, and the next checkpoint stopped all three replicas, also after a restart.

**Cause.** The loop for sparse columns read the source cell before checking its index. That is harmless in a hash table, but an
earlier flux of the call could make the column dense. The undo log is written after the loop, so the rollback missed the call.

**Fix.** The loop checks the index first. For any other panic inside a write, the tick has a flag that is set while the write
runs. A tick that returns with the flag set, by commit or by rollback, is dropped with its leader, and the replica steps down.
A panic in the host's own code still rolls back, because stepping down would rewind committed flow. A log that already holds
such a record stays refused, and needs a restore: relaxing the balance check would accept created units.

**Tests.** `replay::unknown_cell_is_refused_after_an_earlier_flux_made_the_column_dense` (ledger) and
`physics_failures::panic_inside_a_write_ends_the_leadership` (cluster), which injects the panic.

**Cost.** Two stores per write call, not measured. No change of format.
