# N1011: An outdated view ended a lease

**Symptom.** The validator refused a delivery to an ID above every region of the storage leader's view. A host can know a later region, so its lease ended and its deferred flow was rewound.
The same happened to a new leader if the greatest region had been removed.

| Option | Why not |
|---|---|
| The host uses only its leader's regions | It also learns receivers from the registry, from deliveries and from its own state |
| No check | One wrong high bit would strand an account in the outbox |
| **The leader holds the record and reads the directory** | Chosen |

**Fix.** The validator returns the greatest receiver. If that is unknown, the leader refreshes its view, and refuses the record only if the current view lacks the ID too. Without an answer
in 250 ms it accepts the record, so stranding one takes a corrupt host and an unreachable directory together.

**Tests.** `delivery_to_a_region_that_the_leader_does_not_know_keeps_the_lease` and `delivery_to_a_region_that_never_existed_is_refused`.
