# ops-3: a node whose parties were listed under another identity said that it was ready

**Found by** a model that tested the operator's tools of 0.5.0.

**How it showed.** After `keys new-identity` on a running node, every peer dropped its mail. Marks and opens stayed pending, while `status` exited with 0 and
`/ready` gave 200.

**Cause.** The node compared a listing's identity with its own only before it began to host that party.

**Fix.** `PartyChecks` compares each hosted party's present listing at every look, and reports the fault `key_unlisted` while one names another identity. That
also covers a thief's or a client's `publish`. A party that has never had an address is left out, since it takes no mail.

**Test.** `ListingsOnNetworkTest.aListingUnderAnotherIdentityIsAFaultWhileItLasts`.

**Cost.** A look at a node's problems now reads each of its parties' listings.
