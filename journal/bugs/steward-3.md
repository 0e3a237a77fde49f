# A crash dropped up to a minute of payments from the audit trail

**Found by** a model that tested 0.9.0 on real processes.

**How it showed.** A token paid $50,000 on a contract, and the node was killed 20 s later. The trail did not name that token.

**The cause.** Payments were counted in memory with marks, and written once a minute. The manual promises all but the last half second.

**The fix.** A count that has a payment is written with the trail's next save.

**The test** is `AuditTest.aPaymentsCountDoesNotWaitForTheMinute`.

**The cost.** A token that pays all day writes about 25 MB a day to the trail, of its 64 MiB. Marks move no money, and are still counted by the minute.
