# exit-8 = stress-1: posts of fixings that arrive together end the node

**Found by** two models, which tested exits and heavy load on 0.5.0.

**How it showed.** About sixty posts of 5,000 fixings at once ended the node and all its parties, with `a batch of 13067693 bytes in 35 writes is over
the limit`.

**Cause.** Every request that the ledger has not taken yet is in the party's one record, with all its items. Their number was bounded and their size
was not. [Instalments](exit-7.md) do not help here, since they never cut a record.

**Fix.** A post of fixings gets `OVERLOADED` if the requests under way would then take more than 4 MB. Other requests are small and at most 256, and
are not held up by a publisher's posts.

**Test.** `LargeBatchesTest.postsOfFixingsThatTheLedgerHasNotTakenAreRefusedBeforeTheyOutgrowARecord`.

**Cost.** A publisher can have about 17 of the reports' posts under way, and must repeat the others.
