# office-4: at a month's end, a forward's gain was listed as $0

**Found by** a model, on running processes. A desk had bought January at $20,000 and never marked it, and the index stood at $25,000. Once the month's last value was
posted, `contract list` showed a gain of $0 in place of $150,000, for the three days until it matured.

**Cause.** `ForwardReport` gave `at_curve` only if a curve had gone into the price. With every date posted none does, so clients fell back to the last mark.

**Fix.** It is also given when a month has values of its own. Its date is then empty, and `contract show` says "by the fixings". A forward whose publisher has never posted a
curve is still listed at its mark, and is labelled so.

**Test.** `MaturedMonthsTest.aMonthWhoseLastValueIsPostedIsShownAtItsAverageAndNotAtItsMark`.

**Cost.** None.
