# A restart used up the approval of a payment that it lost

**Found by** a model that tested 0.9.0 on real processes.

**How it showed.** A payment was approved while its payee was off, and the payer's node restarted. Nothing was paid or listed, and the repeat needed a second approval again.

**The cause.** An approval was used up in the batch that took its request. But a payment only joins a queue in memory until the other end answers. A payment that had passed alone was likewise weighed against its own count.

**The fix.** A payment's proposal stays, as approved, until [the payment is signed](retrier-1.md). While it waits for that it cannot be rejected, and its expiry does not fail it. A lost try's count is left out when
its repeat is weighed, and the two count once. The node itself starts an approved request again, after a restart or a refusal for overload, so nobody need repeat it.

**The tests** are `ProposalsTest.aPaymentThatARestartLosesIsNeitherCountedNorApprovedTwice` and `aPaymentThatIsUnderWayCannotBeRejected`.

**The cost.** Such a payment holds one of the 48 places while its payee is off.
