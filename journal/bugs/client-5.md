# client-5: a stream that was held back hung its connection

**Found by** a model that tested that part of 0.5.0.

**How it showed.** Bulk marks for an absent party stopped every call of that JVM.

**Cause.** The node's HTTP/2 window for a connection was no larger than one stream's.

**Fix.** It is 1 GiB, against 1 MiB for a stream. The cost is that each stream which is held back can keep 1 MiB unread, where a connection could before. That was at first thought to be outside the token's share, but `ApiCall.holdForAStream` already counts it from the stream's start. About a thousand held-back streams on one connection would still fill its window, and the shares allow so many only with a heap of over 4 GiB.

**Test.** `SharedConnectionTest.aStreamThatTheNodeHoldsBackStopsNoOtherCall`. `SharesTest.aTokenHasOnlySoManyStreams` shows the bound.
