# tape-1: a deposit's result gave the channel's id where a height is promised

**Found by** a model that tested release 0.7.0 on real processes.

**How it showed.** A deposit at height 27 had the number 0. So had a withdrawal and a channel's close.

**Cause.** Each replied with its channel's id.

**Fix.** They give the height at which the party saw them on the ledger. A close's repeat now gives the saved reply, where it had worked one out anew.
Replies that an earlier release saved stay as they were.

**Test.** `LateOutcomesTest.aChannelsCommandsGiveAHeightByWhichTheyHadHappened` failed before the fix.

**Cost.** None.
