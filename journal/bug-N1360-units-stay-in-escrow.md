# N1360: units stay in escrow after the loss of a zone

**Open,** without a test. The cause is unknown.

In [run R](peak-evening.md#runs-2), the final cut had 2 units in escrow, 30 s after the load and 60 s after a real loss of a zone. The world total was exact.
The report did not say where they were; it now names such regions. The drain counts open offers, held messages and deliveries, and the amount fits one small offer or two prices.

- Run M repeated R with a drain of 45 s, and ended with none. So did K and L, whose zone loss was injected.
- R and M both report one payment that took 28 s. The lost machines' last observations are missing there, so the report may have matched a payment with a later arrival.
- 26 simulated zone losses on 72 and 216 nodes drained, with payments of at most 7.5 s.

One guess is that the budget for detour searches starves a delivery whose relays are lost. That would end with the load, so it hardly explains 30 s.
