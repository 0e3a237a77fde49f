# Seconds of a slow ledger clock rewrote every earlier day's result

A model found it on running processes, before the reports were released. A desk bought 10, 20 and 40 lots on three days. Then the clock of the machine with
the replicas was a month slow for about four seconds. From then on each of those days showed 70 lots and a result of $0. The statement was right, and no money
moved wrongly.

**Cause.** A day ended where the ledger last passed its midnight, which is right after a clock that was fast. When a slow one is put right, the ledger passes
every midnight since the wrong date again, in one block. A statement of a day with no events took its place from the same rule.

**Fix.** `BlockClock.firstFrom` serves both. It passes over a spell that ends with a jump and is dated before the blocks that led up to that midnight. For a
midnight before the first block there are none, and the shorter spell is taken for the wrong one. Trades during a slow spell go to the day on which it began.

**Options that lost.** The first passing would be wrong after a fast clock. The cut that misplaces the fewest blocks would be too, if the clock was fast for
longer than the rest of its day. A report cannot give each event its own day, as the statement does, since it undoes steps in their order.

**Left open.** A slow clock that ran through a midnight still moved the end of that day. That became [office-8](office-8.md), whose fix replaced this one.

**Test.** `LedgerCalendarTest`.
