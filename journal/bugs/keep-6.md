# keep-6: a repeat of `keys new-identity` forgot that the old identity was shunned

**Found by** a model that tested storage on real processes, before 0.6.0 was released.

**How it showed.** A thief's copy fenced a node. The operator ran the command, moved `previous-identity.pem` away as the manual says, and ran the
command again. The node then called its whole disk an old copy.

**Cause.** The repeat wrote `identity.pem` again with no predecessor, which means that the old identity is lost.

**Fix.** `IdentityFiles.useNext` leaves the file alone if it already has the new identity and names a predecessor that was moved away.

**Test.** `IdentityFilesTest`.

**Cost.** There is none.

**Wrong guesses.** There were none.
