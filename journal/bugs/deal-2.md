# deal-2: trust settled a month that the publisher had passed over at later values

**Found by** a model that tested the clients and connectors of 0.6.0 on real processes.

**How it showed.** Trust opened a forward on a month from before the index began, which can only mature at nothing. The index fell, and trust approved
the seller's settlement for $40,000.

**Cause.** As in [last-2](last-2.md), the published price filled in dates that would never get a value.

**Fix.** The second published price also leaves out a date with no value once the publisher has posted a later one, and any date once nothing more can
count in time.

**Test.** `StripRulesTest.aMonthThatThePublisherPassedOverIsNotSettledAtItsLaterValues`, which failed without it. Two cases in
`LateAndWrongValuesTest` had expected trust to settle at values for later dates. One now posts for earlier dates, and the other expects a refusal.

**Cost.** While a publisher is late with some dates and has posted later ones, a deal can need a person.

**Wrong guesses.** The fix of last-2 looked only at dates that come too late.
