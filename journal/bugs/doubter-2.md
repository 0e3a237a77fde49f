# doubter-2: a hung copy that a restore replaced refills blank keepers

**Found by** a model that tried to break the fixes of 0.10.0 on real processes, before its release.

**How it showed.** A node with no standby hung, and was restored elsewhere, where it paid. That machine went off, and all four keepers restarted without their volumes. The hung copy then went on, refilled them unasked, and paid the same request again.

**Cause.** A copy with no standby takes itself for the only one. A plain `restore` leaves no [mark on the ledger](../recoveries-on-the-ledger.md), so nothing tells it otherwise.

**Fix.** A restored copy's first entry writes a mark, as a recovery's does. The rule is still `LastRecovery`'s alone. The hung copy stops as fenced when it sees the mark, and then refills nobody. If it finds its keepers blank first, its next start asks the ledger, and is to report `superseded`. Every run took the first course.

| case | what happens on real processes |
|---|---|
| The hang, with blank keepers | The request paid twice before the fix, and once after it. |
| The ledger is down | `restore` exits with 5, and the node reports `ledger`. It serves once the ledger is back. A start already waited for the ledger. |
| No party can pay the fee | `restore` exits with 5, and the node reports `fees` and names the party. |
| Edition 5 | The mark is only a listing's revision, so the fix holds there too. |
| Back to 0.9.0, and forward again | The restored node serves and pays on both. Release 0.9.0 neither writes nor obeys a mark, so the bug remains while the hung copy runs on it. |

I did not let a node that cannot pay serve without its mark. That would leave the loss open for just those nodes, with nothing to say so. Such an account is rare, since a transfer leaves a reserve for fees.

**Test.** `LeftBehindTest.aCopyThatARestoreReplacedRefillsNoBlankKeepers`.

**Cost.** A restore takes one fee and a block more. If none of the node's first 16 parties has that fee, it replaces the old copy and then waits for a transfer, where it used to serve.

**Left,** by reading. A copy that is started by hand on an empty `data`, without `restore`, writes no mark. If a second restore overtakes one whose mark is still on its way to the ledger, the node may report `superseded` and need `recover`.
