# admin-1: a restore brought back a revoked token

Found by a model that tested the product during the work on 0.6.0.

**How it showed.** A node was restored from a backup, and a token that had been revoked since transferred $500,000.

**Cause.** Revocations and changes lived only in the local file `tokens`.

**Fix.** Each is saved among the node's records before it is confirmed (`TokenRecords`), and applied to the files before a serving node accepts any
token. The operator's token is noted there too. If a backup brings back one that was replaced, the node writes a new one. A command that arrives
before the node serves is pending, and never reaches its party.

**Test.** `OldTokenFilesOnNetworkTest`.

**Cost.** Creating, changing and revoking a token need a node that serves, and the last two need its keepers. A revocation that cannot be saved still
stops the token at once, and must be repeated.

Revocations made before the upgrade have no record, so a backup from before them still has those tokens. While a restored node is starting, a revoked
token can read the node's status and metrics, but no party's records.
