# A restore onto a nearly full disk stopped the copy that worked, and both stayed down

**Found by** a model that tested 0.10.0 on real processes, before its release.

**How it showed.** A running node was restored onto a disk of 440 kB. The old copy stopped, and the new one died at every start for want of room.

**Cause.** A restored copy with no standby signed an epoch at once, before it had read a record.

**Fix.** While another copy saves, a restored one follows as a standby does. It takes over once it has caught up, sees the ledger, and has room and its parties' keys. That was already the rule for
a restored copy that has a standby.

**Test.** `StandbyVerdictTest.aRestoredCopyFollowsUntilItIsCalledOrTheOtherIsGone`.

**Cost.** The old copy serves until the new one has caught up. If it has only just died, the new one waits as long as a standby would.
