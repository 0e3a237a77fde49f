# exit-4: a neighbour cost a hub $20 in fees against a bound of 64 cents

**Found by** a model that tested hubs and exits of 0.5.0 on real processes.

**How it showed.** A trader opened 2,000 leases of two cents and then declined every renewal. The hub paid a cent to hand off each.

**Cause.** The allowance counted fees only once they were paid, so any number of leases could be admitted first.

**Fix.** An open lease whose term would not earn the hub one fee counts as a fee against its left neighbour, from admission until it is renewed into
earning one or ends. A start rebuilds that count from the leases.

**Test.** `HubLimitsTest.leasesThatCouldNotPayForTheirHandOffsCountAgainstTheNeighbourAtOnce`.

**Cost.** A neighbour can have only 64 such leases open at a hub, and one more for each $500 that it borrows. At 6% for 48 hours they are those under
about $30. A neighbour that has used up the allowance has its new leases declined, unless they are large enough to raise it.

**Wrong guesses.** The report also blames the first end for declining in the hub's name. That was left, since it is how a hub that asks too much goes
first, and silence would cost the hub the same.

**Other tests.** `BurstsTest`, `CreditsTest` and one case of `KnownFailuresTest` open hundreds of $2 leases, which a hub now declines. They keep their
loads and run on a ledger with no fees. Larger stakes were tried first, but those add a top-up of the interest reserve to each renewal, and so change
the pace that `BurstsTest` measures. The small leases of `TornOpensTest` are now $20, so that they still reach the bound that it tests.
