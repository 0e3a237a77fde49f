# admin-3: a change of listing was DONE though another took its revision

Found by a model that tested the product during the work on 0.6.0.

**How it showed.** A hub's `withdraw_offer` was `DONE` and its offer stayed listed, when `keys new-identity` published in the same block.

**Cause.** The request was done once the listing's revision had reached its own.

**Fix.** The listed profile must also be the one that was sent. If it is not, the request is pending with `OVERLOADED`, and its repeat works the
change out on the new listing.

**Test.** `LedgerOutcomesTest.aChangeWhoseRevisionAnotherTookIsMadeAgain`.

**Cost.** None was seen.
