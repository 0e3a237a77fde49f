# core3-4: a blotter's trade did not open after one failed try

**Found by** a model that tested the party on real processes, before 0.6.0 was released.

**How it showed.** The seller lost its keepers as the buyer signed the open, which then failed. The buyer offered again, and the seller's row said
`OPENING` until something else started a pass, which could take a day.

**Cause.** As in [core3-3](core3-3.md), the seller saved the open only after the contract had frozen without it. So its contract was frozen and not
failed, and held the trade id. The party refused the blotter's approval of the new offer, and the contract's end was no news to the blotter.

**Fix.** An open that a freeze kills before it has counted now fails at that end too, which frees the id at once and starts a pass.

**Test.** `UncountedEventsTest.anOpenThatWasSavedOnlyAfterAFreezeFailsAtBothEnds`.

**Cost.** None.
