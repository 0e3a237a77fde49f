# exit-5: a hub never left a silent hub once either had withdrawn its offer

**Found by** a model that tested hubs and exits of 0.5.0 on real processes.

**How it showed.** Its channel with a dead hub was still open after five times the wait.

**Cause.** A party was a hub if it had an offer, or had had one since this node started.

**Fix.** A channel is between hubs if it carries a lease in which both parties are hubs. `Crossings` counts those, and a start rebuilds the count.

**Test.** `SilentHubsTest.aDeadHubIsLeftAlthoughBothHaveWithdrawnTheirOffers`.

**Cost.** A neighbour that has an offer, but is only an end in that channel's leases, is borne like any trader.
