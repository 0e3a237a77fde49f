# archive-1: a member can fill the replicas' disks for no fee

**Found by** the model that wrote [the archive](../ledger-archive.md). It is open.

**How it shows.** A transaction that is queued and then fails in its block pays no fee, but a replay needs it, so it is archived. Transfers with later
sequence numbers are an example. The rate is bounded only by how fast the replicas take submissions. A replica whose disk is full exits, and the
ledger then makes no block until there is room. No money is lost.

**Why it is not fixed.** A charge for queueing changes the ledger's rules, so it needs an edition. A quota at each replica needs none, but an honest hub
in an exit also sends many hand-offs that fail or repeat, and refusing its next could cost it a lease. A quota on transfers alone would move the flood to
claims.

**Test.** `UnpaidArchiveTest` is marked as expected to fail.
