# The C# package

The target was a safe binding that follows a growing C ABI, allocates nothing per tick, and ticks within 1.1 times Rust's time.

| Question | Choice | Rejected |
|---|---|---|
| Generator | Our own, on cbindgen's description, in the test that checks the header | `csbindgen`, not tried: it emits raw imports, so every safe wrapper would remain to write |
| Tick and batch handles | Structs that name one generation of a pooled `SafeHandle` | A `SafeHandle` per tick allocates. A bare pointer can be used after its commit |
| Strings and commands | Copies on the stack, then in native blocks | The built-in marshaller: it passes U+0000 on, which would make two keys equal |
| Tests | A console program | xUnit: the build would need a package feed |

## Speed

The tick benchmark, with thin LTO and its data in `/dev/shm`. Each ratio is of the medians of 21 alternating rounds.

| The example's physics | Host | C# over Rust | C++ over Rust, shared library |
|---|---|---|---|
| A loop over cells, ported line by line | Idle | 0.88, 1.29, 1.32 | 0.89, 1.12, 1.10 |
| Rows that vectorize, in all three languages; C# slices a span per vector | Loaded | 1.23, 1.24, 1.25 | 1.14, 1.15, 1.12 |
| C# indexes spans of vectors | Loaded | 1.16, 1.20, 1.16 | 1.10, 1.14, 1.32 |

These runs miss the target. The 0.88 is a run in which Rust's median was half above its usual value. In a profile, the example's two
loops took four fifths of the time in managed code, and the handle checks under 1% of the process's. C# needs explicit `Vector<T>`
where the other compilers vectorize by themselves.

### Pinned to four cores

The code is that of the last row above. The host's load average was 19 before run 1, and 3 before run 2.

| Run | Rust, µs | C# over Rust | The same, of the minima | C++ over Rust, shared library |
|---|---|---|---|---|
| 1 | 11.7 | 1.514 | 1.082 | 1.538 |
| 2 | 21.7 | 1.066 | 1.112 | 1.113 |
| 3 | 21.3 | 1.042 | 1.099 | 1.075 |
| 4 | 20.7 | 1.112 | 1.008 | 1.142 |
| 5 | 21.7 | 1.053 | 1.050 | 1.110 |
| 6 | 21.6 | 1.078 | 0.732 | 1.111 |

4 of 6 runs meet the target. The variants below ran in 30 alternating rounds against the unchanged C# program. None was kept.

| Variant | Median ratio per round (quartiles) | Conclusion |
|---|---|---|
| Spans sliced to equal lengths, so that the JIT can omit bounds checks | 1.00 (0.89 to 1.16) | No measurable gain |
| Non-atomic lease counts, and `SuppressGCTransition` on five short calls | 0.88 (0.70 to 1.02); 0.99 of the minima | Inconclusive, and non-atomic counts allow a use after free. The attribute was not measured alone |
| Tiered compilation on | 1.43 (1.05 to 1.74) | It stays off |
| The C++ program, as a control | 0.99 (0.85 to 1.14) | C# has no measurable cost beyond that of C++ over the C ABI |
