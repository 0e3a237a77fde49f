# front-2: a row still differed after the other side's had been amended and then cancelled

**Found by** a model that read the code while it fixed [row-5](row-5.md). Another showed it on real processes.

**How it showed.** Two rows differed in price. One was amended and at once cancelled. The other went on naming terms that nobody had any more.

**Cause.** A row sent its last notice only if it still differed, and an amendment clears that.

**Fix.** A row that ends or moves also sends it if an offer under its id was rejected here, or by the counterparty's blotter, or if both sides had a sale.

**Test.** `BlottersOnNetworkTest.aRowNoLongerDiffersOnceTheOtherSidesWasAmendedAndHasEnded` failed without the fix, for a buyer, a seller and two sellers.

**Cost.** Some such notices are needless, and each leaves a failed contract at both ends.
