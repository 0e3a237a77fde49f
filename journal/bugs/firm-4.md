# firm-4: to avoid a rise of 0.01 points, a row paid 16.5 more

**Found by** a model that used 0.8.0 on real processes.

**How it showed.** A row was imported while its path cost 24%. One hub added 0.01 points, and the row opened round it at 40.5%.

**Cause.** The guard left out hubs that had raised their rates, and took the best of the rest at any price.

**Fix.** [Every open has a price](../a-price-for-every-open.md). Above it a row waits, and says what the hubs ask.

**Test.** `HubPriceTest.norDoesTheOpenGoRoundItAtAHigherPrice` and `NamesAndRatesOnNetworkTest`. The first replaces a test that required the detour.
