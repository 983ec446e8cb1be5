# K25: large records delay small regions

**Open.** Beside regions of 1024 x 1024 cells, a small region's slowest command takes 53 to 85 ms instead of at most 25.
[Large regions](large-regions.md) has the cause and the next step. It is a matter of speed, so it has no test.
