# sly-2: one lying keeper crashed a node that had lost its disk

**Found by** a model that played a lying keeper against 0.9.0.

**How it showed.** The keeper sent a copy with a true seal, and then deletions of the links of the node's `WriteChain`. The node crashed at every start, and blamed its own disk.

**Cause.** An empty cache takes a copy before it is proven, since each record has a tag. A deletion has none, and `RecordCipher.open` passed keys outside all accounts.

**Fix.** `Proofs.readCopy` refuses any deletion, for nodes and keepers alike. `RecordCipher` opens only such keys as it seals.

**Test.** `RestoreTest.noDeletionInACopyReachesAnEmptyDisk` and `RecordCipherTest.aDeletionOutsideAllAccountsIsRefused`.

**Cost.** None.
