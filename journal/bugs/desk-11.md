# desk-11: a handed-off contract went back to hubs above its accepted price

**Found by** a model that tested that part of 0.5.0.

**How it showed.** Two contracts were handed off at 24%. Their owner accepted 10%, and both then went back to hubs at 24%, one at the other end's request.

**Cause.** `HubPrices.limit` lets what is paid now go on, and read that from the backing lease. A handed-off lease pays nothing, but still gave its last
rate.

**Fix.** A handed-off lease counts as 0 in that limit, which serves re-routes, top-ups and the move after an unwind. A re-route that names a price is held
to that price alone.

**Test.** `HubPriceTest.aHandedOffContractGoesBackToHubsOnlyWithinTheAcceptedPrice` fails with the old limit put back.

**Cost.** None.
