# auditor-1: an approval and its repeat had different codes

**Found by** a model, with the outside check's rule `one-outcome`. Only builds after 0.9.0 had it.

**How it showed.** An approval started a payment that failed at once. Its result was `DONE` with the payment's code, and its repeat was `DONE` with none.

**Cause.** The fix of [screen-2](screen-2.md) put the payment's code in the approval's result. That is not saved with the approval, and the reference says that only a result that is not `DONE` has a code.

**Fix.** The approval has no code. Its first `detail` still says that the payment failed, and the console goes by that.

We first loosened the rule, which a second reader refused. Saving the code would not have met the rule either, since the payment may fail only after the first result.

**Test.** `SecondApprovalOnNetworkTest.anApprovalAndItsRepeatHaveOneOutcomeAndCodeThoughThePaymentFails`.

**Cost.** None.
