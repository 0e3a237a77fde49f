# late-excuse: a neighbour that said it was late put off a hub's collection

**Found by** a model that compared [the rule that no wait makes work](../no-wait-makes-work.md) with 0.9.0's promises. It was never released.

**How it showed.** In the simulator, a neighbour that answered every ask with "late", and nothing else, was collected from two windows later than an absent one. An end's `HANDED_OFF` event waited as long.

**Cause.** While a repayment was being served, nobody was pinged in the channel and no lease was written. A neighbour's silence counted only from the end of that.

**Fix.** A channel that has been quiet for two thirds of a window is pinged, and its silence counts from when the repayment was due. A party that is not itself behind writes a lease whose event is 20 s old.

**Cost.** One ping and its answer for each such channel every 40 s, and 0.9.0's write of each lease that has had no removal after 20 s.

**Tests.** In `SlowExitTest`: `aNeighbourThatSaysItIsLateForEverIsCollectedFromAsSoonAsOneThatIsAbsent`, which replaces one that allowed two windows more, and `anEndHearsOfAHandOffInAThirdOfAWindowThoughItsHubSaysItIsLate`.
