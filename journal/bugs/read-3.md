# read-3: a node that never ran 0.4 took made-up records

**Found by** reading the manual of 0.5.0, and then shown by a model that tested the code for 0.6.0.

**How it showed.** Two keepers held a made-up log in 0.4's format. A node with an empty disk sealed it as its own, and then trusted anyone.

**Cause.** `Unsealed.from` believed any unsigned log on which two keepers agreed. Nothing said that the node had ever written one.

**Fix.** It reads such a log only if the node's own disk holds an unsealed one, or the operator has made `data/accept-unsealed`. Otherwise the node
waits, and logs why. I did not use the genesis, since a ledger of edition 1 also has nodes that have sealed or that joined later.

**Test.** `UnsealedLogTest.anEmptyDiskTakesNothingWithoutItsOperatorAndThenOnlyWhatTwoKeepersSendAlike`.

**Cost.** A node that loses its disk just as it is upgraded from 0.4 needs that file.
