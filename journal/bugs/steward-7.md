# After a restore and a `recover`, the replaced copy came back with its old keepers, and both copies paid

**Found by** a model that tested 0.10.0 on real processes, before its release.

**How it showed.** A node and three of its keepers were frozen. It was restored elsewhere, given new keepers and recovered, and confirmed a transfer of $50,000. When the outage ended, the
replaced copy confirmed the same request, and the payee had $100,000.

**Cause.** A copy learnt of a later epoch only from its own keepers, and nobody tells those that a recovery gives up. It is the cause of [steward-4](steward-4.md).

**Fix.** [The ledger names the last recovery](../recoveries-on-the-ledger.md) before the recovered copy serves. The replaced copy stops at that block, and its next start reports `superseded`.

**Tests.** `LeftBehindTest.theReplacedCopyStopsAndGoesOnOnlyIfItsOperatorGivesUpTheOther` and `RecoveryMarkTest`.

**Cost.** A recovered node serves one block later, and needs a party that can pay a fee.
