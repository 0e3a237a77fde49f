# Full-size runs of 0.10.0

**Questions,** written before any machine was borrowed. Each gets one set of machines and one run, on 8dcfe514.

1. **How long does the full market's exit take on 115 machines?** It [took 30.4 s](exit-on-small-machines.md) on 58931a2d. Since then a pot's wait has gone back from five blocks to two, and the search for paths and the
   credit for closes have changed. Only the same machines, scenario and power cuts give a figure that compares.
2. **Does every line of safety hold in the ten large scenarios?** Each needs a machine to itself, and gets one of 8 cores, [as for 0.9.0](large-scenarios-for-0.9.0.md).
3. **How do `peak`, `margin-day` and `mass-exit` run on a whole 32-core machine?** Ours is busy with other checks, and the manual has only 0.9.0's figures for that.

**Added before the third set.** `peak` needs 44 GB of disk, and a borrowed machine has 32. So `short-exit` and `overload` run in its place, since the manual still has 0.9.0's figures from them. And `month-end-in-pots` paid more
slowly on eight cores than in 0.9.0's run. Is that the code or the machine? Both releases will run it side by side.
