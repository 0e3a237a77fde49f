# A standby gave final answers from its old file of tokens

A model that tested 0.7.0 found it. A standby said that a working token did not exist, and that a renewed one had expired.

**Cause.** Only an unknown token was turned into `NOT_READY`, and `RevokeToken` looked in the file before it asked whether this copy serves.

**Fix.** With a standby, only a copy that serves and hears a quorum refuses a token as unknown or expired. The rest is [twin-4](twin-4.md)'s fix.
The cost is that a wrong token gets `NOT_READY` while such a node has no quorum.

**Test.** `LatestCopyTest`.
