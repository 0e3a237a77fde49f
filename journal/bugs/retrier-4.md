# retrier-4: going back to 0.9.0 could lift the day's amount

**Found by** a model that tried to break the fixes of 0.10.0 on real processes, before its release.

**How it showed.** A transfer of $1 and a payment of $9,900 passed alone in one minute. The machine went back to 0.9.0, where the transfer expired. Another $9,900 then passed a day's amount of $10,000.

**Cause.** The fixes of [wire-6](wire-6.md) and [logbook-2](logbook-2.md) kept a minute's sum at the id of its first request. 0.9.0 gives back whatever lies at the id of a request that fails.

**Fix.** What passes alone starts from the place that 0.9.0 gave it, which is no request's id.

**Test.** `ProposalsTest.theDaysSumLiesAtNoRequestsId`.

**Cost.** None.
