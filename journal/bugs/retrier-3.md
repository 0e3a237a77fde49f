# retrier-3: a payment that a restart had lost could not be rejected

**Found by** a model that tried to break the fixes of 0.10.0 on real processes, before its release.

**How it showed.** An approved payment waited for its payee, one of its tokens was revoked, and the node restarted. A rejection then failed with "it is approved and under way", which was false.

**Cause.** Whether it was under way was read from the request's record, which outlasts the queue that the restart had lost.

**Fix.** That is now held in memory, as the queue is. Since [retrier-1](retrier-1.md) no saved proposal can stand for a signed payment, so nothing else need be asked.

**Test.** `ProposalsTest.aPaymentThatARestartHasLostCanBeRejected`.

**Cost.** None.
