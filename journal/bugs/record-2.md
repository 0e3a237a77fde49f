# record-2: a re-route that kept its price took any

**Found by** a model that tested that part of 0.5.0.

**How it showed.** A re-route with `keep_price` waited behind another. A third, without it, was asked for and withdrawn. The second was then done at 25%,
where 5% had been accepted.

**Cause.** The choice was saved once for the contract, so the latest request decided for every move. Two related faults came from the lack of a way to name
a price in a re-route. By default it took any price. The command line and the console sent `accept_rate` first, which stayed when the re-route failed, as
console-1 and client-8 report.

**Fix.** A re-route keeps to the accepted price unless it gives `accept_rate_ppm`. That price is saved with its own ask, limits only its own move, and
becomes the accepted one in the write that completes the move. The command line and the console send one request. A new lease is weighed again just before
it is named, in case its owner has lowered the price meanwhile.

**Test.** `HubPriceTest.eachOfSeveralReRoutesIsHeldToItsOwnPrice` fails when the latest ask decides. `aReRouteThatFailsRaisesNothing` and
`aReRouteThatNamesAPriceMakesItTheAcceptedOneOnceItIsDone` hold the rest, the second across a restart. The simulator and the promise check now take a
re-route as consent only to the price that it names, and their clients name one about half the time. `SignatureCostTest` moves to dearer hubs, and now
names a price.

**Cost.** A program that relied on the old default must name a price. A contract's record has one more byte for each open ask.

**A wrong guess.** I first had the promise check refuse every rise by a re-route with no price. Its kept records are of earlier releases, where that was
allowed. Its clients now always send `keep_price`, which tells the two apart.
