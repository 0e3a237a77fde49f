# The exit on small machines

**Questions for 115 machines,** written before they were borrowed. One machine cannot answer them, since there a packet costs a tenth as much and a node has a handful of peers.

1. Do real one-core hubs meet the cliff at 20 s that a model of one showed?
2. With the hubs on the machines that have several cores, and keepers alone on the small ones, what is the tail then?
3. Where does a real one-core machine's time go in an exit?

No fewer machines will do, since a small machine's cost is set by its hundred peers and by the full rate of updates.
