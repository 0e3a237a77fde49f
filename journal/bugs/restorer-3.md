# restorer-3: a portfolio trade for a quarter blanked the console's proposals and margin calls

**Found by** a model, in Chromium on real processes. While a trade for `2027-Q2` waited for a second approval, the Proposals page and the top of the desk said only "Invalid time value", so an open margin call
was not shown. A trade for one month read "for 2027-03 to 2027-02".

**Cause.** The console worded a request as it words the node's ask. A request may name a quarter, leave its number of months at 0, and spell its index in another case. One sentence that failed took all
proposals with it, and the margin calls in the same panel.

**Fix.** Each of those forms has its words. A request whose sentence fails is shown by its fields, and the desk shows its calls even if the proposals cannot be read.

**Test.** The first two in `node-api/src/test/browser/proposals.test.mjs`.
