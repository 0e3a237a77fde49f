# client-5: a stream that was held back hung its connection

**Found by** a model that tested that part of 0.5.0.

**How it showed.** Bulk marks for an absent party stopped every call of that JVM.

**Cause.** The node's HTTP/2 window for a connection was no larger than one stream's.

**Fix.** It is 1 GiB, against 1 MiB for a stream. The cost is that each stream which is held back can keep 1 MiB unread, where a connection could before.

**Test.** The project has no test of it yet.
