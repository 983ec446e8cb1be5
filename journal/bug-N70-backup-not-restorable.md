# N70: `backup` wrote a file that `restore` refused

**Found by** an independent model tester of backups and upgrades (`backup_after_quantity_addition_is_not_restorable.py`).

**Symptom.** A large initial border was removed, and a quantity was added. `backup` then exited 0, but `restore` and `export` exited 2.

**Cause.** Since [M7](bug-M7-removed-border-limits-quantities.md), a new quantity need not fit the initial regions and borders. A
backup's reader and the creation of a world still required that, and its writer did not validate the definition.

**Fix.** A restore checks the sizes against the cut's topology only, so existing files open. The writer runs the reader's
verification before it replaces a file. It also refuses a cut whose region is too large for a quantity that followed the cut; that race was
read in the code and has no test.

**Test.** `export::backup_opens_with_more_quantities_than_a_removed_initial_border_could_hold`.

**Cost.** `backup` holds each region's list of borders until it ends. No format changes.
