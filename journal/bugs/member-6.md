# member-6: after a keeper had moved, a restart of the keepers stopped their admitted members

**Found by** a model that tested 0.7.0. One keeper got another address, and all four were restarted later. Three dialled the old address for good.

**Cause.** A guest's list in `admitted/` was written once, and went before the log's as if an operator had written it.

**Fix.** That list is [only a hint](../todays-keepers.md). If a keeper cannot be dialled for 10 s, the next address that is known for it gets a turn. `GuestCare` rewrites the
file from the log, so a keeper that loses its disk asks today's keepers. `keeper replace` notes a move in the other keepers' configs, for members that are off.

**Tests.** `OldListsTest.keepersFindOneThatMovedWhileTheirMemberWasOff` and `aKeeperOnAnEmptyDiskAsksTheKeepersThatItsMemberHasNow` fail without the fix. The script and its
control hold.

**Cost.** Until a member that was off during a move has run again, its keepers take 10 s longer to find each other after a start.
