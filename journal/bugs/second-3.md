# second-3: an ended contract kept an offer under the same id from being cancelled

**Found by** a model that tried to break the fixes for 0.6.0 on real processes.

**How it showed.** A trade was opened by hand, settled, and offered again under its id. A cancelling line was accepted, the offer stood, and it
opened.

**Cause.** `TradeMatching.next` stops at any contract that has ever opened, so it gave no withdrawal.

**Fix.** Only contracts that have not opened are looked at for withdrawals.

**Test.** `BlottersOnNetworkTest.anEndedContractUnderItsIdDoesNotKeepAnOfferFromBeingCancelled`. It failed with the fix undone.

**Cost.** None.

**Wrong guesses.** None.
