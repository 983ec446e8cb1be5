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

The target is missed. The 0.88 is a run in which Rust's median was half above its usual value. In a profile, the example's two
loops took four fifths of the time in managed code, and the handle checks under 1% of the process's. C# needs explicit `Vector<T>`
where the other compilers vectorize by themselves.
