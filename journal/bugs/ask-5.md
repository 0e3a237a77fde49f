# ask-5: trust settled a `forward.1` at later values that had no unit

**Found by** a model that read the code. A test of the rules then showed it.

**How it showed.** A month had one value, at the forward's own price, and the publisher had gone on to a later month at a lower one. The forward could
only pay nothing, but a settlement at a loss of $47,000 counted as fair.

**Cause.** The fix of [deal-2](deal-2.md) tells which dates were passed over from values in the forward's unit. `forward.1` reads values in any unit
or none, and 0.4.0 posted them with none.

**Fix.** For `forward.1` the latest date is also taken from the values that it reads. Only a party's policy uses that, so no payout changes.

**Test.** `ForwardRulesTest.datesThatWerePassedOverAreNotFilledInWithALaterValueThatHasNoUnit`, which failed without the fix.

**Cost.** As for deal-2, such a deal can need a person. `Fixings` has one more method.

**Wrong guesses.** None.
