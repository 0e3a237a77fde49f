# doubter-2: a hung copy that a restore replaced refills blank keepers

**Open.** No fix has been tried yet.

**Found by** a model that tried to break the fixes of 0.10.0 on real processes, before its release.

**How it showed.** A node with no standby hung, and was restored elsewhere, where it paid. That machine went off, and all four keepers restarted without their volumes. The hung copy then went on, refilled them unasked, and paid the same request again.

**Cause,** by reading. A copy with no standby takes itself for the only one. A plain `restore` leaves no [mark on the ledger](../recoveries-on-the-ledger.md), so nothing tells it otherwise.

**The fix to try.** Let a restored copy's first entry write a mark too, for one fee.

**Test.** `LeftBehindTest.aCopyThatARestoreReplacedRefillsNoBlankKeepers`, which is expected to fail.
