# restorer-1: a copy that a recovery had replaced came back, and stopped the recovered one

**Found by** a model that tested 0.10.0 on real processes, before its release.

**How it showed.** A site with a node and three of its four keepers lost power. The node was restored, kept the fourth keeper, and was recovered. When the site booted, the recovered copy stopped for
good, and the old one moved the log back to the keepers that had been declared lost. No money was lost.

**Cause.** The three were a quorum, and were silent. So the old copy signed an epoch, which the fourth keeper took. It asked the ledger only after that, and after it had read the recovery's mark from
that keeper.

**Fix.** [A copy learns who its keepers are before it signs](../who-may-sign.md). Unless every keeper agrees, the ledger must show no recovery that its log lacks. That holds for a standby too.

**Tests.** `SecondCopyTest.aCopyThatARecoveryReplacedSignsNothingAtTheKeepersThatItGaveUp`, in which the fourth keeper is paused as the site boots, and `ReplacedCopyTest`.

**Cost.** A restart with a keeper down asks the ledger twice, where it asked once.
