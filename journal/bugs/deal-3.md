# deal-3: a strip's matured month was still valued at today's index

**Found by** a model that tested the clients and connectors of 0.6.0 on real processes.

**How it showed.** January matured with half its dates missing, on a frozen strip. The index then fell. Trust and a trading token each gave away
$40,000 under a limit of $5,000, and a person was shown that the ask was worth nothing.

**Cause.** Every published price filled in missing dates and took the newest posting, also after the month's maturity.

**Fix.** `Band.Middle` gives a month that has matured its settlement price and no band, whichever price is asked for.

**Test.** `StripRulesTest.aMonthThatMaturedWithDatesMissingNoLongerFollowsTheIndex`, which failed without it.

**Cost.** Valuing a month past its cut-off works out its settlement too.

**Wrong guesses.** The fixes of desk-5 and desk-6 gave a matured month its own price in steps and in reports, and not in the measure of risk.
