# sleep-5: a waking first end paid a new rate for the days that it had slept

**Found by** a model that tested release 0.7.0.

**How it showed.** A hub extended a sleeper's lease at 8%, raised its rate to 12%, and was away for two windows when the end woke. The renewal charged
12% from the last deadline that the end knew. After a cut in the rate, the hub refused that draft, and the end repeated it for up to a day.

**Cause.** A renewal starts no later than the held term's deadline. The end waited only two windows for the present term, and then drafted from the
stale one. It kept that draft when the present term came.

**Fix.** An end that was away at the deadline, and whose mandate reaches past it, drafts no higher rate until it holds a term that had not run out
when it woke. A draft at the same or a lower rate still goes, since it costs nothing. A draft that starts at a deadline is dropped when the end learns
of a later one, and the next takes a higher number.

**What it cost.** Suppose that the end and its hubs were all down over the deadline, so that nothing was extended, and a hub has raised its rate. The
lease is then no longer renewed late, and ends by a channel's close. The end cannot tell that case from a hub that hides its extension. A check at the
hub was not taken, since the hub is the one that gains.

**Test.** Both cases of `SleepersRatesTest.aRenewalOnWakingStartsAfterTheChangeOfRateThoughTheHubIsSlow` failed before the fix.
