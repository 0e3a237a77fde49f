# told-1: an open that stood was first told as failed

**Found by** a model that reviewed the fix of [core3-3](core3-3.md), in the simulator. It was not run on real processes.

**How it showed.** The other end refused a signed open, accepted the empty version that replaced it, and claimed the open's version on the ledger. Nobody
answered the claim, so the open stood. The first end's events were `CONTRACT_FAILED` and then `CONTRACT_OPENED`. Its reply and its money were right.

**Cause.** A failure's event was still noted in the batch that completed the overtaking version, before that counted.

**Fix.** While an overtaken open could stand, its failure waits among the contract's untold events. A freeze drops it only if the open stands.

**Test.** `OutcomesTest.aRefusedOpenIsToldAsFailedOnlyIfItDoesNotStandAfterAll`.

**Cost.** An open that fails after it was signed takes one more save. The contract still shows as failed until the freeze decides.

**Wrong guesses.** The events of many versions that are saved at once seemed able to overfill a batch, but a large batch is saved in instalments. A stall of five
lease lengths did not put `CONTRACT_ENDED` before `CONTRACT_OPENED`.
