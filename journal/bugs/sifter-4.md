# A replaced operator's token stopped other tokens while a restored node waited for its keepers

A model that tested real processes found it. The call got `NOT_READY`, but the desk's token was refused from then on.

**Cause.** A node that cannot save a revocation stops the token all the same. Until it has read its log, it cannot know that its own file's operator's
token was replaced.

**Fix.** Such an early stop has a mark of its own in the file. When the node has read its log, it keeps the stop if its operator's token holds, and
otherwise takes the token afresh from its record.

**Option that lost.** To refuse the call, as [a standby does](rivet-2.md), would let a leaked token work from the moment that the node is ready until its
operator asks again.

**Cost.** An owner who has only the backup's outdated token must revoke again once the node is ready. A token with no hash on record stays stopped.

**Test.** `StoppedTokensTest.aStopBeforeTheRecordsAreReadLastsOnlyIfItsOperatorsTokenDoes`.
