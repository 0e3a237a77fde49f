# ledgerbook-2: A token that is revoked on a full disk works again after a restart

**Found by** a model that tested real processes. It is open, and has no test yet.

**Status:** seen once, NOT repeated. Its control held.

**Severity:** security. **Takes:** a full disk at a node (a real one, tmpfs), and a restart.

**Promise:** S19, "A revocation that cannot be saved still stops the token, which stays listed until it is revoked again." Also O21: the node does not stop at this failed write.

**Steps.** Fill the disk of a node's folder. Revoke a token. Make room, and `keelrow restart` the node.

**Got.** `RevokeToken` gives 500 `INTERNAL`, so it was never confirmed. But the token then gets "the token has been revoked", and `token list` shows it as expired in 1970. After a restart in good order, its transfer of $50,000 is `DONE`.

**Cause (by reading).** `TokenRecords.revoke` first calls `Tokens.stop`, which stops the token in memory and throws as it writes `tokens`. So the healthy keepers are never sent the revocation, and the file is never written again. A hung disk should block at the same place.
