# card-1: `keelrow cards` gave an address that nobody can dial

**Found by** a model that tested the operator's tools.

**How it showed.** A process with `listen = "0.0.0.0:PORT"` had that address on its card, though a node had been given `node.address`. A replica was
listed twice, once under each address. Nothing was lost.

**Cause.** A card was always made from `listen`.

**Fix.** `Home.card` takes a node's `node.address`, and the entry of the ledger's list for a replica that listens on every address.

**Test.** `WithoutANetworkTest.theCardsOfNodesAndReplicasThatListenOnEveryAddressNameTheAddressToDial`, which failed without the fix.

**Cost.** None.

**Wrong guesses.** I meant to find a keeper's address in its `serves`, and the first form of the test included keepers. But those lists name only the
other two keepers, so nothing on a keeper's machine says where it is dialled. Its card keeps `0.0.0.0`, which still names it to `keeper replace`.
