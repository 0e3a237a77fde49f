# known-1: an open paid the price of a quote that nobody saw

**Found by** a model that tested that part of 0.5.0.

**How it showed.** A desk was shown 16%. The hubs rose, and the reply to a second quote was lost. The open that followed named no rate, and was done at
50%.

**Cause.** `QuotedRates.put` replaced the cheaper quote before the reply had left the node, which cannot know what was read. A re-route had the same fault
in a plainer form, since by default it took any price.

**Fix.** The cheapest quote that stands holds the open, and a dearer open must name its price. A token's quotes for one trade are kept as two rates: the
cheapest until it lapses, and then the lowest of the later ones. One rate with the latest expiry would have held a program that quotes every minute at an
old price for ever. A re-route now keeps its price unless it names another, as [record-2](record-2.md) tells. `contract open --json` used to skip its
quote, so the repeat that it printed named no rate. It now quotes in silence.

**Test.** `QuotedRatesTest.aDearerQuoteHoldsOnlyOnceTheCheaperOneHasLapsed` fails with the old replacement put back. `NamesAndRatesOnNetworkTest` shows the
same through the API, and `OnANetworkTest.anOpenCostsNoMoreThanWasQuoted` has the JSON form. Two older tests asserted that a dearer quote loosens, and now
assert that it does not. A third now expects a full table's merged rate to hold a later quote too.

**Cost.** For one to two hours after a rise, a program that quotes and then opens with no `accept_rate_ppm` gets `RATE_TOO_LOW`. A saved quote is in format
2. A dearer quote is saved once, where it was saved twice.

**Left as it was.** An open with no standing quote and no rate accepts the hubs' rates at the moment of its request. That request was shown no other price.
