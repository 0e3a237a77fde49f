# A restored copy that could not bind its API stopped the copy that worked, and both stayed down

**Found by** a model that tested 0.9.0 on real processes.

**How it showed.** A running node was restored on a machine where another program had its API's port. The old copy stopped, and the new one died at each start.

**Cause.** A node opens its log while it binds its API, and bound its own port later still.

**Fix.** A restored copy binds all its ports first, and then [follows until it could work](steward-5.md).

**Test.** `TwoCopiesTest.aRestoredCopyThatCannotBindItsApiStopsNoOther`.

**Cost.** The first start after a restore takes a few seconds longer.
