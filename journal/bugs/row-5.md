# row-5: a row still differed after the other side's had been cancelled or had expired

**Found by** a model that read the code while it fixed [row-1](row-1.md).

**How it showed.** Two rows differed in price, and one was cancelled or expired. The other went on naming terms that nobody had any more.

**Cause.** A row that ended told its counterparty nothing.

**Fix.** A row that ends while it differs sends the notice that a moved row sends, as `notice at HEIGHT of the ended trade ID`.

**Test.** `BlottersOnNetworkTest.aRowNoLongerDiffersOnceTheOtherSidesHasEnded`, for a call, a file and an expiry.

**Cost.** Each such end leaves one more failed contract at both ends. A buyer that waits again repeats its offer, which an ended row does not approve.
