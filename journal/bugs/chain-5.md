# `replica remove` counted a new replacement as having served for 14 days

A model that tested 0.7.0 found it. One founder was replaced and two were removed, and a member that had been off for two minutes knew no replica.

**Cause.** A seat had an age, and its holder had none. A replacement is an edit of configs, of which nothing kept a time.

**Fix.** Each replica keeps the cards that it has seen in `data/tenures`, and notes the time when a seat's key or address changes, also across its own
restart. Replicas take any later time from each other's greetings, so the replacement learns its own.

**Test.** `ChangingSeatsTest.aReplacementHasServedOnlySinceItTookItsSeat`. The script was ported to gather a majority's approvals first,
and a second model checked the port.

**Cost.** One small file. A replacement from before 0.8.0 left no time, and keeps its seat's age.
