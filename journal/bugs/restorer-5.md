# restorer-5: a second approver read that a small settlement took all of a collateral

**Found by** a model, in Chromium on real processes. The proposal to settle a forward with $60,000 a side for $1,000 said that it "takes all of one side's collateral or fits no single price".
A re-route that accepted a rate of 90% read only "Move to other hubs".

**Cause.** The node gives its own asks a price if one fits. A request has none, and the console took that to mean that none fits.

**Fix.** Only the node's own ask gets those words. A re-route's sentence names the rate that it accepts.

**Left.** The approver of a settlement reads its gain and what it can cost, and no price.

**Test.** The last two in `node-api/src/test/browser/proposals.test.mjs`.
