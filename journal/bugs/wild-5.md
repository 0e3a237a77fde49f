# Peers did not follow a takeover by a standby behind a router

A model that tested 0.7.0 found it. The replaced copy was cut off from its keepers only, and a payment to the node stayed pending.

**Cause.** Peers kept their connection with the old copy, and asked the relays only if they had none.

**Fix.** Only a copy with no quorum of keepers can have been replaced unawares. After 3 s with none, it takes back its greeting and its invitations,
and peers then look for a copy as if the connection had closed. It repeats both when its keepers are back. That also covers a restored member with no
address, whose old copy still runs.

**Option that lost.** Peers could ask the relays whenever mail goes unanswered, but the last mail of every exchange does. It was not built.

**Cost.** There is one more frame. While a pair's keepers are out, its peers hold their mail and call its relays.

**Test.** `PeersTest.mailLeavesACopyInDoubtForALaterOneBehindNat`.
