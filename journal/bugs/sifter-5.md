# A node whose volumes all failed to mount over a planned folder began a second log

**Found by** a model that tested the operator's tools on real processes.

**How it showed.** The planned `data` of a node and its keepers was copied to volumes, which were mounted over it. After a transfer, all five restarted without
their mounts. The node was ready on an empty log, and a repeat of the request paid $50,000 again.

**Cause.** The permission to begin a log was `data/last-save`. The first start used up only the copy on the volume. Releases 0.8.0 and 0.9.0 narrowed that with a mark beside the tokens,
a limit of an hour, and a look at the ledger. A folder that has gone back is the same byte for byte, so none of them could close it.

**Fix.** [No disk holds a permission](../permissions-in-memory.md). A planned node waits with `not_begun` until `up --begin` tells the running process, or until a keeper shows that it has a log.

**Tests.** `RecoverTest.norDoesOneThatWasJustPlanned`, which was expected to fail, and `FirstStartTest`.

**Cost.** A planned network needs one more command, and so does a newcomer's node that restarts while it waits for its sponsor.
