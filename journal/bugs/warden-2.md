# A node that was restored beside another kept its old API port, and one of the two stayed down

**Found by** a model that tested 0.9.0 on real processes.

**How it showed.** Every planned node has its API at `127.0.0.1:7405`. One that was restored on a hub's host died at each start, and after one restart of three it won the port and the hub stayed down.

**Cause.** `restore --listen` moved only the node's own port, and nothing compared the rest with the machine's other configs.

**Fix.** An API or monitor whose port another config names moves as far as `--listen` has moved the node's port. If a port is still taken, `restore` refuses and makes no folder.

**Test.** `BackupTest.aNodeThatIsRestoredBesideAnotherTakesNoneOfItsPorts`.

**Cost.** Programs must be given the API's new port, which is in its config.
