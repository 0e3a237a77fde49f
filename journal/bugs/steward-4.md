# An old backup restored an old state, once keepers that a `recover` gave up had come back

**Found by** a model that tested 0.10.0 on real processes, before its release.

**How it showed.** Three of four keepers were out, so the node got new ones and was recovered. The three came back. The node confirmed a transfer of $50,000 and a payment, and was then lost and
restored from an earlier backup. It was ready without the payment, and a repeat of the transfer paid again.

**Cause.** A quorum of the backup's keepers was taken as proof that there is no later list, which a recovery makes untrue.

**Fix.** [The ledger names the last recovery](../recoveries-on-the-ledger.md), and no start goes on from records that lack it. The node reports `superseded`, and has everything once
`keelrow keeper use` has named today's keepers.

**Tests.** `LeftBehindTest.anOldBackupWaitsForTodaysKeepers` and `RecoveryMarkTest`.

**Cost.** A recovery costs a fee, and a start needs the ledger before its first entry. The restored node cannot find today's keepers by itself.
