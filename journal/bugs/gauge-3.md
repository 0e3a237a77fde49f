# gauge-3: trust opened a month that had ended, if its last dates had no value

**Found by** a model that tested this round's fixes on real processes.

**How it showed.** An index had $2,000 for 1 to 24 December 2025, and nothing since. Over a year later, trust sold that month at $1,810 and lost $95,000.
A person would have got no question either. It is caller-12 in another form.

**Cause.** A month was over only once its publisher had passed every date. The check of its cut-off took an index with no recent value for a rehearsal's.

**Fix.** `Pricing.isOver` also counts a date that has ended by the ledger's calendar. That covers the week after the month too, in which the cut-off
fits and narrowing the rehearsals would have missed it.

**Test.** `MarketAndTimingTest.aMonthIsKnownOnceItHasEndedThoughItsLastDatesHaveNoValue` failed before the fix.

**Cost.** A rehearsal on a past month needs a person's yes if it opens after one of that month's values is posted.
