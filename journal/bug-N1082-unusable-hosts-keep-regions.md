# N1082: unusable hosts keep their assignments

**Symptom:** Regions had no host although a healthy one was idle. With three of four hosts cut off from one storage node, two regions
had not ticked after 75 s. After a region had hung two hosts, `status` showed both as `ready`, and they were assigned the regions of the next host that failed.

**Cause:** The directory knew only that a host had a session with it. It waited `GRANT_TIMEOUT`, which allows for loading terrain, for each host in turn.

**Fix:** A host with a hung tick reports that it drains, until the tick returns. A storage leader reports whether it has any offer, and after `OFFER_TIMEOUT`
without one the directory replaces the primary and the standby. The two regions then ticked after 5 s.

**Test:** `hung_host_gets_no_region_until_its_tick_returns` and `region_moves_to_the_only_host_that_reaches_its_storage_leader` in `zinc-flux-cluster`.

**Cost:** While no host can reach a storage leader, its regions are reassigned every few seconds, and their new hosts load terrain. Leadership does not move
to a replica that the hosts can reach.
