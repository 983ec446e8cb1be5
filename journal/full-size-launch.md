# The launch and a zone loss at full size

## Questions

One 32-core machine cannot run 1,000 nodes at 31 million transfers/s, so two results of 0.3.0 on separate machines are still unexplained or unchecked:

1. With 400,000 players, commands stalled during the warm-up and never recovered. Do they still, and what stalled them?
2. The loss of one zone left 15 regions down for good. Does every region now resume, how fast, and when do all have three replicas again?

The smallest cluster for that has 24 machines for the nodes, in three zones, and five for the players and the checker.
