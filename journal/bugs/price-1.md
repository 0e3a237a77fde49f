# price-1: an end that resumed from a pause joined a lease under an approval that had lapsed

**Found by** a model that followed up a check which had no test ([desk-3](desk-3.md)). It was shown in the simulator, and not on real processes.

**How it showed.** Bob approved a top-up until a given block, and was paused past it. On resuming he took the offer of the larger lease. He did not
sign the top-up, and in that run the lease never armed. By reading, it could have held his stake until it was closed as a lease that backs nothing.

**Cause.** After a pause, mail is read before asks are found to have expired. `requireConsent` allowed for that, and the check of a lease's offer did not.

**Fix.** Both now ask `ContractSteps.isAgreed`, which has the expiry. A release of a frozen contract's pot already checked its own.

**Test.** `LapsedApprovalsTest.aLeaseIsJoinedOnlyWhileItsApprovalStands` fails without the fix.

**Cost.** None.

**A wrong guess.** The lead was that a step could be signed after its approval had lapsed. It cannot: `aStepIsSignedOnlyWhileItsApprovalStands` passed
at once for a settlement, an unwind and a top-up, and all three fail if the expiry is left out.
