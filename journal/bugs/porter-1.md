# porter-1: a member's former keepers lifted the upgrade's hold

**Found by** a model that tested the code for 0.8.0. On 0.7.0 a member moved to other keepers, and was then confirmed $50,000. It and those keepers
stayed off through the upgrade. The ledger made blocks unasked, and a stale claim took the money.

**Cause.** The fix of [limit-6](limit-6.md) took any three followers of an account for its keepers. Its test used strangers as keepers, so it required
the bug.

**Fix.** Only the member's own node says who its keepers are, and an operator must name a member that is away. See
[the options](../holding-an-upgrade.md#who-counts-as-defended). A name that the ledger does not list is now refused. `up` shows a hold 15 seconds after
all else has started, where it took two minutes.

**Tests.** `UpgradeTest.noBlockIsMadeUntilEachAbsentMemberIsNamedWhoeverFollowsItsAccount` replaces that test, and fails without the fix.
`AttendanceTest` has the rule, and in `KeptMachineTest` real nodes and keepers end the hold.

**Cost.** Each member that is away holds the ledger until it is named, even if its keepers do follow. The operator must ask it about them.
