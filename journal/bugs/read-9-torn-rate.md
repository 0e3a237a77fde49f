# read-9-torn-rate: the rate of a torn renewal was not in the API

**Found by** a model that read 0.5.0's manual.

**How it showed.** The manual said that anyone can recompute interest, and admitted that after a renewal that never completed the API does not give the
rate that was charged. The script of [record-1](record-1.md) showed such a lease: it gave 20% and 4%, and had paid more. This is the last part of read-9.

**Cause.** The first end forgot its unfinished renewals as soon as a higher version was complete.

**Fix.** Each renewal that is passed over makes the event `RENEWAL_UNFINISHED` at the first end, with its whole term. An event outlasts its lease's record,
and needs no new layout.

**Test.** `TornRenewalsTest.theFirstEndsEventsKeepARenewalThatWasPaidForAndNeverCompleted` recomputes the interest from the event, and fails without it.

**Cost.** There is one more event for each such renewal. Those that 0.5.0 had already forgotten cannot be given.
