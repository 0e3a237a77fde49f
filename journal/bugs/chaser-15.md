# chaser-15: a signed step stayed undecided if its node went off just after three keepers were replaced

**Found by** a model that tested 0.9.0 on real processes.

**How it showed.** Three windows past its bound, the contract was still live.

**Cause.** Its notice named the former keepers, and was signed again only when the contract next woke. Some never were, such as those of a step that was being decided.

**Fix.** `OwnNotices` holds all of a party's notices, and signs them again in the first block after its keepers change. The node reports `keeper_change`, and names no keepers to `replan`, until none of its saved notices
names another list. So the old keepers are kept for as long as they are needed.

**Weighed.** Waking every contract that has a notice is shorter, but misses those that keep theirs unchanged, and gives no moment at which all are done.

**Tests.** `NewKeepersTest`, and `KeeperChangeOnNetworkTest.aChangeLastsUntilNoSavedNoticeNamesTheFormerKeepers`.

**Cost.** A party keeps its notices in memory, where it kept only their addresses once their contracts had left it. A notice that is signed in the very instant of the change can still name the old list for a block.
