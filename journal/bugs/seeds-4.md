# seeds-4: a move that was withdrawn came back under the same id

**Found by** seed 810038433 of the simulator, as `REPLIES_TRUE`. It was not tried on real processes.

**How it showed.** An owner withdrew a move that its node had begun by itself, and was told that this was done. Ten blocks later the node signed a move with that id. No money was lost.

**Cause.** The node may begin such a move again. But its id came from the number of leases drafted, and the first had not drafted one yet. So the owner could not tell the new ask from the withdrawn one.

**Fix.** Withdrawing such a move skips a number. No format changes, and no check did.

**Test.** `SchedulesTest.aMoveThatTheNodeBeganDoesNotComeBackUnderItsId`, which is that seed.

**Cost.** None. A move that ends in another way before it has a lease still shares its id with the next.
