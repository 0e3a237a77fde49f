# After `recover`, a node left the only keepers that had its history

**Found** by a model, on real processes, from a lead that another had by reading.

**How it showed.** A node's disk and two of its four keepers were lost, and it was given four new ones. After `recover` it reported no `keeper_change`, though
the new ones lacked its history. Once the old two were stopped, statements failed, and the node never asked those two again.

**Cause.** The history held back a change by giving the log its old list in place of the config's. That could only stop a change from beginning. A recovery
begins with both lists already in force, and nothing guarded the step to the new list alone.

**Fix.** The log's writer now asks whether the history is at a list, before each of the two steps by which a keeper leaves. The answer is no until the node has
surveyed the keepers. By reading, that also closes a gap at each start, when the log got the config's list until its next tick.

A recovery could have begun with the survivors alone, but two keepers are too few for a list. That was not tried.

**Test.** `NodeStartTest.theKeepersThatARecoveryLeavesStayUntilTheNewOnesHaveTheHistory` failed without the fix.
`NodeStartTest.noChangeBeginsUntilTheKeepersThatStayHaveTheHistory` has the first step, and `KeeperChangeOnNetworkTest` has a whole node with its history.

**Cost.** Saves need every survivor until the history is copied. If a segment is lost everywhere, that lasts until the operator gives it up.

## A second cause

With that fix alone the script still showed, and so did its control. The empty node had not read from the survivors before `keeper use` took them out of its
config. Nothing named them any more, so `recover` offered to go on from nothing, with its warning, and a repeated transfer was paid again.

On an empty disk, `keeper use` now leaves the list that it replaces in the data folder. A start takes that for its log's list until it has read one, and
`recover` asks those keepers too. `LostSiteTest` covers it.
