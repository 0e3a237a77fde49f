# again-1: trust opened a forward whose cut-off left out most of its dates

**Found by** a model that tried to break the fixes for 0.6.0 on real processes.

**How it showed.** After desk-4 was fixed, a trusted seller chose a cut-off early in the month. The band priced the missing dates at the latest value,
but they never counted, and the buyer lost $60,714 with the index unmoved.

**Cause.** Trust checked the waits against the cut-off, and never the cut-off against the calendar.

**Fix.** Trust opens a forward, or a strip, only if each month's cut-off is on or after its last pricing date by the ledger's times. One that ends before any of its dates moves no money, and still opens, as on a test network with a fast clock.

**Test.** `TrustLimitsTest.trustOpensNoForwardThatMaturesBeforeItsLastPricingDate`.

**Cost.** Such an open waits for a person, who is warned as before. On a contract that a person opened so, the published price still fills in dates
that can never count. That let trust settle such a forward at a wrong price, which is [last-2](last-2.md).

**Wrong guesses.** The fix of desk-4 took the usual waits to mean usual timing.
