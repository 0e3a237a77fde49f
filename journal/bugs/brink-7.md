# brink-7: a burst of settlements through a slow hub sends half of their leases to the ledger

**Open.** No fix has been tried.

**Found by** a model that tested 0.9.0 on real processes.

**How it showed.** About 3,450 of 6,484 leases were handed off. No money was lost.

**Cause,** by reading. A settlement takes no credit of its hubs, and `SpareLeases` hands off after four minutes though the hub is only late.

**Test.** `OldMailTest.soDoesABurst`, which is expected to fail.
