# One contract's thaw cleared another's claim

**Found by** a model that tested 0.7.0 on real processes.

**How it showed.** A cheat made two contracts whose addresses had the same first eight bytes, froze both and let one thaw. Its victim then opened the frozen
one, and lost the $19,000 that it was paid there.

**The cause.** `Directory` kept eight bytes of each claimed address. That was safe while the set only grew, and thaws began to remove from it.

**The fix.** It keeps whole addresses, at an estimated 80 bytes a claim in place of 8. Requests that wait for a claim were also found by eight bytes of a
hash, so one contract's claim could have answered another's request. They now go by the address.

**Other parts of hashes,** by reading. The ledger's finished records, the directory's pages and the signatures made ahead use a part only to find a place,
and then compare the whole. The ids of asks and references have 64 bits, and a pair that a peer makes collide gets its own second one refused. The ids and
digests of requests have 64 bits too, and only a party's own clients choose those.

**The test** is `StartingSnapshotTest.aThawClearsNoOtherClaimThoughTheAddressesBeginAlike`.
