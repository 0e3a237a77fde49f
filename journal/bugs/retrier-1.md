# retrier-1: after going back to 0.9.0, a signed payment was FAILED and then paid

**Found by** a model that tried to break the fixes of 0.10.0 on real processes, before its release.

**How it showed.** An approved payment was signed while its payee hung. The machine went back to 0.9.0, where the proposal was still listed and was rejected. The repeat said `FAILED`, and the payee then got the $11,000.

**Cause.** The fix of [witness-2](witness-2.md) kept a payment's proposal until the payment ended. 0.9.0 could read those bytes, but took any saved proposal for one that nothing has come of. So a meaning changed under edition 5, where only formats had been checked.

**Fix.** The batch that signs the payment drops its proposal. No restart can lose the payment from then on.

**Test.** `ProposalsTest.noProposalIsSavedBesideASignedPayment`.

**Cost.** None.
