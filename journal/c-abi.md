# The C ABI

The target was a C++ tick at most 10% slower than the Rust one, with no unwinding into the host.

| Question | Choice | Rejected |
|---|---|---|
| How physics reads cells | Borrowed views, valid until the tick's next write | A copy into the host's buffer: safer, but one column copy per read |
| How replies arrive | A handle that the host polls | Callbacks: they run on I/O threads, and a C++ exception could cross Rust frames |
| Enumerations as inputs | `uint32_t` with constants | Rust enumerations: an unknown value would be undefined behavior, not an error |
| A panic during a write | The tick can only be rolled back | Continuing: the write may be half applied |

Rust binaries ignore SIGPIPE and C programs do not, so a write to a crashed peer could end a C host. Starting a node
ignores the signal unless the host handles it.

`cargo bench -p zinc-flux-ffi --bench tick` runs the same physics in both languages, in 21 alternating rounds. Three runs
on an idle 32-vCPU host with g++ 12:

| Rust, us per tick | C++ over Rust, static library | Shared library |
|---|---|---|
| 22.8 | 1.055 | 1.079 |
| 13.8 | 1.085 | 1.060 |
| 22.5 | 1.041 | 1.061 |

Single rounds ranged from 13 to 29 us. The ratio includes the two compilers' code for the physics;
the cost of the calls was not measured separately.
