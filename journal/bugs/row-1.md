# row-1: a row still differed after the other side had changed its counterparty

**Found by** a model that tested blotters on real processes.

**How it showed.** Two rows differed in price. One desk amended its row to another counterparty. The other's row went on naming the old difference, and a
buyer did not offer again.

**Cause.** An amendment is told by a new offer or a notice, and both go only to the row's present counterparty.

**Fix.** An import that moves a differing row sends the former counterparty a notice with the old terms, before it saves the row. That side's row then
waits again, and a buyer repeats its offer. Sending it later, from the failed contracts, would also have told strangers who had used the same id.

**Test.** `BlottersOnNetworkTest.aRowNoLongerDiffersOnceTheOtherSideHasAnotherCounterparty`, for a buyer, a seller and two sellers.

**Cost.** Each such move leaves one more failed contract at both ends. An older node shows the notice as an offer that is withdrawn, and its row stays
as it was.
