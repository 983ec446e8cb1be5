# M1: The Rust client abandoned admitted commands during an outage

**Found by** an independent model tester of the clients.

**How it showed.** In a 6 s outage at 30,000 commands/s, 40% ended as `OutcomeUnknown` with the cause `QueueFull`
(`rust_retry_fails_with_queue_full.py`).

**Cause.** Each attempt took its own permit, and new commands took it during the backoff.

**Fix.** A command holds one permit for all its attempts. The dispatcher shares it, so commands whose futures are dropped stay
bounded.

**Test.** `an_admitted_command_keeps_its_capacity_between_attempts`.

**Cost.** One allocation per command; not measured.
