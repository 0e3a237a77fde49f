# oper-2: a node of 0.5.0 began an empty log under a new identity

**Found by** a model that tested the operator's tools during the work on 0.6.0. The fix of ops-1 caused it.

**How it showed.** In the middle of an upgrade, `keys new-identity` accepted a pinned node with an empty disk. The node was then ready with no contracts.

**Cause.** The command leaves the catch-up under the old identity to the node, and a node of 0.5.0 does none.

**Fix.** The command refuses a pinned node. A supervisor of 0.5.0 starts that release with no pin, so the block that [oper-1](oper-1.md) adds to
`identity.pem` comes first, where 0.5.0 expects the key. That release then refuses to start until it is upgraded.

**Test.** `ProceduresTest.aBackupOfTheNewIdentityAloneBringsBackANodeThatWasLostInMidChange` checks the refusal and the start of the file. It was seen to
fail with either guard taken out.

**Cost.** A node must be upgraded before its identity is changed.
