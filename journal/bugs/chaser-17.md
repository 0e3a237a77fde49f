# chaser-17: the runbook's copy of a replica's data can stop the ledger

**Open.** No fix has been tried.

**Found by** a model that tested 0.9.0 on real processes.

**How it showed.** After a newcomer's `data` was copied to a founder, that replica waited for a removed founder, and no block was made.

**Cause,** by reading. `data/replicas` holds its owner's config, and `KnownSeats` takes the difference for an edit.

**Test.** `KnownSeatsTest.aCopyOfANewcomersDataSeatsNoRemovedFounder`, which is expected to fail.
