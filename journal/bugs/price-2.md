# price-2: a re-route's price overrode a lower rate that was accepted later

**Found by** a model that read the fix of [record-2](record-2.md). It was shown in the simulator, and not on real processes.

**How it showed.** A re-route that named 25% was under way when its owner accepted 2%, which was done. The contract then moved to a path at 10%.
Where the move had been signed before the 2%, the accepted price still went back to 25%.

**Cause.** A re-route's price is saved with its own ask, and `accept_rate` changed only the contract's. A move whose lease had armed was also not
weighed again while it waited behind another version.

**Fix.** `accept_rate` lowers the price of each re-route that is open, in the same write. A move is weighed until it is signed. One that is signed
cannot be taken back, but it no longer raises the accepted price past the later one.

**Test.** `HubPriceTest.aLowerRateAcceptedLaterHoldsAReRouteThatIsNotSignedYet` and
`aReRouteThatWasSignedAlreadyDoesNotUndoALowerRateAcceptedLater` fail without the fix. The random schedules' audit takes the highest price that was ever
accepted, so it does not see this.

**Cost.** Of two prices that are open at once the lower counts, whichever was named first. No format changes.
