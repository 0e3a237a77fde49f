# record-5: a re-route's `stay` was ignored

**Found by** a model that tested that part of 0.5.0.

**How it showed.** A contract was re-routed with `stay`. Its new hub declined to renew, and it moved back to the hub that its owner had left.

**Cause.** Only an open set `Routing.stays`.

**Fix.** A first end's re-route sets it, either way, when the move is done. The second end does not choose the hubs, so its re-route with `stay` is
refused.

**Test.** `HubPriceTest.aReRouteDecidesWhetherTheContractStays` fails in both directions without the fix.

**Cost.** A contract that was opened with `stay` must give it again with a re-route, in order to keep it.
