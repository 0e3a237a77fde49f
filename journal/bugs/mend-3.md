# mend-3: the files of an earlier change of identity made a restored node begin an empty log

**Found by** a model that read the fix of [oper-1](oper-1.md), before 0.6.0 was released. Another showed it on real processes.

**How it showed.** A node's folder had the files from the middle of one change of identity, and the `identity.pem` from the middle of the next, as two
backups leave it. The node was ready, without what it had confirmed.

**Cause.** A start made the files of a change again only if `next-identity.pem` was missing. The stale one named another identity, so no change seemed
to be under way.

**Fix.** `IdentityFiles.recoverChange` retires the stale identities, deletes `accept-loss`, and goes by `identity.pem`. It leaves the files alone if
`earlier-identities` shows that `identity.pem` is the older of the two.

**Tests.** `ProceduresTest.theFilesOfAnEarlierChangeDoNotHideThatOfARestoredIdentity`, which failed before, and two cases of `IdentityFilesTest`.

**Cost.** An operator who had already made `accept-loss` or `previous-identity.pem` for the later change is asked for it again.

**Wrong guesses.** None.
