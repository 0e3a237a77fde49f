# An upgrade blinded an absent member's keepers, and windows ran

A model that tested 0.7.0 found it. A member was away, and its keepers stayed on 0.6.0. `replica upgrade` named nobody, and a stale claim took the
member's $50,000.

**Cause.** [The earlier check](read-7.md) knew only the keepers that running nodes list. It also guarded the wrong step: keepers are blind from the new
replicas' first block, and not from the new edition.

**Fix.** The ledger [makes no block](../holding-an-upgrade.md) after an upgrade until every member's keepers follow it, or an operator names the member.

**Test.** `UpgradeTest.noBlockIsMadeUntilEachAbsentMemberIsNamedWhoeverFollowsItsAccount` and `AttendanceTest`.

**Cost.** One forgotten machine can hold the whole ledger up until an operator acts. So does [any member that is away](porter-1.md).
