# promise-4: a row could not be cancelled while its open was under way

**Found by** a model that tested the promises on real processes during the work on 0.6.0. A model that tested 0.5.0 had seen it once.

**How it showed.** The seller's node had approved an offer, and the buyer was off. `blotter cancel` was refused as "already agreed" with nothing signed,
and the trade opened when the buyer came back.

**Cause.** The state `opening` counted as binding, and a refused cancellation was not kept. By reading, a buyer that made one matching offer after
another could keep a seller's row in that state.

**Fix.** Only a contract that has opened refuses a cancellation or an amendment. Otherwise the offer or the approval is withdrawn and the change is
saved. If this end has signed, the row says that it may still open, and it is not offered again.

**Test.** `BlottersOnNetworkTest.anApprovalEndsWithItsRowAndCanBeCancelledUntilItIsSigned`.

**Cost.** None beyond that of [desk-3](desk-3.md).

**Wrong guesses.** None.
