# The peak evening at full size

## Questions

`peak_evening.toml` passes on one machine at a twentieth of its size, with a worst-minute command p99 of 94 ms on 4.6 cores. The full size would need
about 90 cores and 30 GB of account state, so only separate machines can answer these:

1. Does a world of 20,000 regions and 10 million accounts start, and pass the checker through the burst, the slow machine, the restarts and the zone loss?
2. What is the command p99 of the worst minute, and where does the time go?
3. Which rule moves leaders when there is no fault? An [earlier launch](full-size-launch.md) had up to 14,600 changes without a known cause.

The smallest cluster for that has 24 machines for the nodes, in three zones, and five for the players and the checker.
