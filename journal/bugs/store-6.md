# store-6: a moved node took its old copy for itself

**Found by** a model that tested the storage of 0.5.0, and again as ops-12 by one that tested the operator's tools.

**How it showed.** A node was started at a new address while its old copy, cut off from its keepers, still accepted connections. It never published the new
address, said that it was ready, and payments to it stayed pending.

**Cause.** `OwnAddress` dialled the listed address to see whether it was another name for its own, and took any process with the node's certificate for itself.
It never looked at that account again.

**Fix.** The node sends a random frame to the listed address, and believes only that frame's arrival at its own listener (`Peers.leadsHere`). It goes on
checking every ten seconds or so while a listing differs from its own address. A listing that is wrong at the start is replaced, as before. One that goes wrong
later is the fault `address`, and is not replaced, since a client may have published it or a name server may be away for a moment. A peer that sees a listing
move stops sending on connections that the other identity dialled, which may be the old copy's.

**Test.** `ListingsOnNetworkTest` moves a node while something with its identity listens at the old address, and publishes a dead address later. `PeersTest` has
the probe and the mail after a move.

**Cost.** After a move, its peers use a connection for each direction. A node that is listed under another name for its address dials itself now and then.

**What remains.** A peer that first hears of a node after its move can still reply on a connection that a running old copy dials, until that copy stops. I found
this by reading, and did not run it.
