# known9-16: an approver was told `DONE` for a settlement that had expired

**Found by** a model, in the simulator. A frozen contract's settlement expired at its asker. The contract then matured, and its pot was collected at the same split. The approver was told that the settlement was done.

**Cause.** The approver keeps the ask while its own release can land, and so ignored the asker's word that it had ended. The ledger does not say whether a pot was released or collected.

**Fix.** The approver saves that word. If the contract has matured by the time that the pot pays, the ask ends as it did for the asker.

**Left open.** If that word is lost too, the approver still takes the payment for its settlement. The gain is the same. A full fix needs the ledger to say how a pot was paid. `AskOutcomesTest.norIsItIfTheAskersWordOfThatIsLost` is expected to fail.

**What was tried for that.** Both rules below pass that test, and give another wrong answer.

| the approver takes the payment for a collection if the contract has matured, and | it then says that the settlement failed when |
|---|---|
| The ask has expired | Its release landed in time, and it was off until after the maturity (`alsoIfItsReleaseLandedWhileItWasOff`). |
| [The ask expired while it was running](../alternatives/collected-after-expiry.patch) | The asker is told `DONE` (`theApproverIsToldDoneIfTheAskerIs`). |

The last case differs from the open one only in whether the approver's grant arrives, which the approver cannot see. So no rule at the approver alone can be right in both.

**Test.** `AskOutcomesTest.aSettlementThatHasExpiredIsNotDoneByACollectionAtTheSameSplit`. It was not tried on real processes.

**Cost.** None.
