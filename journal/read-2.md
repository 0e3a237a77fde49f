# read-2: a richer party's claims hold up everyone else's (open)

**Found by** a model that read 0.5.0's documents. Another showed it on real processes.

**How it showed.** While a party with 1,000 times the money froze 8,000 contracts of its own, another's 100 claims took 16 blocks, against 3 with no
flood. That was in two runs of three.

**Cause.** `FairLane` gives turns by weight, so the richest sender takes the block's whole ration. Every other sender then opens one claim, and its
turn is over for that block. A single claim is not delayed, and no answer is.

**Test.** `FastHandOffsTest.aRicherSendersClaimsLeaveOthersAShareOfThatRation`, which is expected to fail.

**Not yet tried.** Share the ration among the senders that wait. That changes which items a block takes, so it needs a new edition of the ledger.
