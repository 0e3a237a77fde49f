# A hub could undo a complete renewal at a lower rate

**Found by** a model that tested the caveats of release 0.7.0's manual.

**How it showed.** A hub cut its rate from 20% to 2%, and the first end renewed and switched off. The hub extended the term before that renewal, handed
off, and was paid 20%.

**Cause.** Terms rank by deadline, and the first end's earlier mandate was still good. The term that stood set the price as well as the deadline.

**Fix.** The deadline keeps its rank, since repayments rest on it. Under edition 4 the ledger also keeps the term with the highest number, and pays by
it if it *reprices* the one that stands. Nodes and keepers answer with such a term although it ranks lower, and a first end never gives it up for the
extension. The ledger notes it when it arrives, as it does a proof of revocation. A window has room for one waiting answer, and a cheat could have
displaced it there in every block.

An honest hub signs no term that a renewal of its own signing could reprice. So the new rule acts only where every hub has cheated, and no honest hub
finds the interest changed after it has repaid a hop. For that a hub remembers the start of a renewal that an extension has outranked.

**What it cost.** If a first end switches off in the middle of a renewal at a lower rate, the lease is handed off and not extended, as it already was
for a higher rate. A hub that made such an extension under 0.7.0 can be paid the lower rate that it had signed. The status shows the term that stands,
so a repriced verdict cannot be recomputed from the status alone, and the answer is repeated until its window ends.

**What was not taken.** Paying each hub the lower of the two prices would have needed stubs at honest hubs for terms that they now forget. A claim by
the first end after each cut would have put every lease of that hub on the ledger.

**Test.** In `SleepersRatesTest`, `keepersHoldAHubToTheLowerRateThatItSigned` and `aRunningEndTakesNoExtensionOfTheDearerTerm` try four ways out each.
They failed before the fix, as did `aHubExtendsNoTermPastARenewalAtAnotherPriceThatItHasSigned`.

**Expected to fail.** `SleepersRatesTest.keepersHoldAHubToTheLowerRateAtTheThirdEdition` shows what is left at edition 3. At edition 4 it passed.
