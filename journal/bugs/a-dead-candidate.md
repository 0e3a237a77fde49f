# A leader that was elected with an unsent change, and then died, blocked all elections

A model found it by reading the fix for [a second majority](a-second-majority.md), which caused it. A test of real replicas of the log in one process then
showed it. It is fixed, unless the change removes so many replicas that a majority of the old ones could miss it, as from five to three.

**Cause.** Each voter's `Endorsement` made it refuse every candidate that lacked the change, and only the dead leader had it.

**Fix.** A candidate asks for that promise only where it is needed. No newcomer gets an entry before most of the replicas that stay have it, so those hold
any change that is committed. For an admission, or the removal of one replica, every old majority includes one of them.

**Test.** `FaultsInAChangeTest.theOthersGoOnIfALeaderIsElectedWithAChangeAndDiesBeforeSendingIt`.

**What is left.** `theyAlsoGoOnIfThatChangeRemovesTwoOfFive` is expected to fail. The ledger then waits for the dead leader, and nothing is lost. A fix seems
possible, and was not built: a voter could name the new group, and a candidate without the change would need a majority of that group too.
