# strict-7: the promise check expected a strip's months to mature in the calendar's order

**Found by** a model, in one run of `PromisesOnNetworkTest`.

**How it showed.** A strip was shown with February unwound and January still open, which fitted none of the judge's states.

**Cause.** The judge was wrong. January had waited for its publisher until block 583, and February had matured at 581. A node unwinds the month that
matures first, and the judge's model took them by the calendar.

**Fix.** `StripModel` takes them in the order of their maturity. It still allows only one order.

**Test.** `StripModelTest` fails without the fix. The record now holds.

**Cost.** None.
