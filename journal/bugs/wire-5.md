# A restored node called a good token revoked

**Found by** a model that tested 0.9.0 on real processes.

**How it showed.** A node with no standby was restored from a backup that was older than a token. Until it had caught up it answered `UNAUTHENTICATED`, and the clients stopped for good.

**The cause.** Only a node with a second copy allowed that it might be behind.

**The fix.** Any node answers `NOT_READY` for an unknown or expired token until it has read its keepers' records.

**The test** is `RestoredTokensTest`.

**The cost.** A token that really is wrong is told so only once the node serves.
