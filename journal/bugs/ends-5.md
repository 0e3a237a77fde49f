# ends-5: a frozen contract settled past its collateral, and was not shown as settled

**Found by** a model that tested the ends' contracts of 0.5.0 on real processes.

**How it showed.** A frozen forward with $60,000 a side was settled at a gain of $1,000,000. The request was `DONE` and paid $60,000. One that was
settled at $2,100 showed no price and no `CONTRACT_SETTLED`.

**Cause.** `ContractAsks.tryOut` skipped the trial of a step on a frozen contract, and the release clamped the gain. A release makes no settled
version, which is what the event and the outcome looked for.

**Fix.** Both ends check the gain against the stakes, when it is asked and when it is approved. A release that pays an agreed gain is recorded as a
settlement. Such an ask also no longer expires while leases' statuses wait to be taken in, since one of them may be its payment. That last case came
from reading, and was not shown.

**Test.** `MaturityTest.aFrozenForwardSettlesOnlyWithinItsCollateralAndThatIsShownAsASettlement`.

**Cost.** None.

**Wrong guesses.** None.
