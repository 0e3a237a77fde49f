# caller-8: a freeze or a close that was pending at a restart never got its outcome

**Found by** a model that tested release 0.7.0 on real processes.

**How it showed.** A node was killed before the block of its claims. The contract froze and the channel closed, but the audit trail had both only as asked.

**Cause.** Which requests waited for a claim was only in memory, so their records stayed pending until a repeat.

**Fix.** `Requests.follow` saves that, in records of the requests' own kind. So no format changes, and they expire with the requests. One that was
pending at the upgrade still needs a repeat.

**Test.** `LateOutcomesTest.aFreezeAndACloseEndAfterARestartWithNoRepeat` failed before the fix.

**Cost.** Such a command writes one more record, and each status of a claim reads one more.
