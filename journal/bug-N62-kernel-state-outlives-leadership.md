# N62: a kernel's state outlives its leadership

**Found by** an independent model tester of the host API and the clients (`n62_scheduler_reuses_state_of_earlier_term.py`).

**Symptom.** A region moved away and back while `handle_event` loaded terrain. Its next tick got the state of the earlier
leadership, although another node had run ten ticks since.

**Cause.** Only polled events discarded the state, and a tick can begin in a term whose events are still queued.

**Fix.** The scheduler keeps the term with the state, and rebuilds it for any other. A Rust host with its own loop can compare
`Tick::get_term`; in C, only the tick number reveals such a change.

**Test.** `scheduler::kernel_state_is_rebuilt_before_the_events_of_a_new_leadership_are_polled` (runtime).

**Cost.** One comparison per tick.
