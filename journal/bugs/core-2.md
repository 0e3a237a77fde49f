# core-2: a node that waited for its keepers answered no dispute

**Found by** a model that tested the core during the work on 0.6.0.

**How it showed.** A node was restarted while its keepers were down. A stale claim took $50,000, though the node ran and had the answer on its disk.

**Cause.** It followed the ledger only once its log was open.

**Fix.** `StartingWatch` runs a `Sentry` over the cache once a start has lasted a second, until the log is open. It follows the accounts that the
cache has records of, and none while a copy in it is unproven.

**Test.** `WaitingNodeOnNetworkTest`.

**Cost.** A start that waits takes one more snapshot from the ledger.
