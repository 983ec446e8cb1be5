# N6: An open change stream omitted the cells of a new quantity

**Found by:** an independent model tester of the clients.

**Symptom:** A cell that was credited just after `quantity add` never appeared in an open stream of all quantities
(`change_stream_misses_new_quantity.py`).

**Cause:** The leader resolved "all quantities" when the reader began to wait. Its next cursor then passed the addition and
the credit without that column. The following scan dated the column at the cursor's own log index, so it counted as
unchanged.

**Fix:** The selection is resolved at the scan that issues the cursor.

**Test:** `reads::waiting_change_reader_gets_the_cells_of_a_new_quantity`.

**Cost:** None.
