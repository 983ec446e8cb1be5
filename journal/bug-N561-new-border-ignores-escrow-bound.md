# N561: a new border ignored the escrow bound of a new quantity

**Found by** an independent model tester of clients' histories.

**Symptom.** A border and a quantity with a bound of 111 were added at the same time. One or both of the border's links had a bound of 10^12, permanently.

**Cause.** The step that adds a link lists the directory's quantities at the time of its sending. If the region had added a later quantity before the
step arrived, as after a failover, it used the built-in default for that one.

**Fix.** The region uses the bound with which it added that quantity. The record contains the bounds, so replay is unchanged.

**Test.** `link_bounds::new_link_takes_the_bound_of_a_quantity_that_overtook_its_step`.

**Cost.** None. Existing links keep their bounds; a host can change them with `set_link_bound`.
