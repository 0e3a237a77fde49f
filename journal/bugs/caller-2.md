# caller-2: a strip with no lots in its later months paid interest until its end

**Found by** a model that tested release 0.7.0.

**How it showed.** February and March of a quarter were unwound, and January matured. Nothing was left to win or lose, but $1,000,000 of each end's
stayed locked, at interest, for the 59 days until March's cut-off.

**Cause.** A month is freed by unwinding it, and a strip must keep one lot, so the last month with lots is left to the settlement at maturity. But the
maturity is that of the terms' last month, whether or not it has lots.

**Fix.** Once every part on which anything depends has matured, the first end's node asks to settle at the outcome, and the other node grants exactly
that gain with no person. It is one more kind of step in `DueOperations`, which frees the earlier months. That also ends a strip whose maturity waits
for the values of an empty month. The ledger's rules for a strip are unchanged, so both ends must run, as they must to free any month.

**What was not taken.** The nodes could have treated that height as the maturity. But an end claims a contract that is not settled soon after its
maturity, and the ledger would then hold the frozen strip until its last month. An ask leaves a sleeping end with no signature and no claim.

**Test.** `StripsTest.aStripEndsOnceEveryMonthWithLotsHasMatured` failed before the fix. `onlyTheOutcomeOfSuchAStripNeedsNoApproval` guards the grant.
