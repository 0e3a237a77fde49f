# Sharing a lane, and bounding the queue

**Problem.** Senders share a lane by their deposits, yet hand-offs go by earliest deadline. The two
conflict, because anyone can make leases with themselves that are always about to expire.

**Options.** We built only the last; the others failed on paper.

1. Earliest deadline alone. False deadlines take the whole lane.
2. Weighted fair queuing with a virtual clock. A crowd of equal tiny accounts all fall due at the
   same virtual time, and a large sender that arrives then waits behind those not yet served. The
   clock and each sender's tag are also state that every replica must store.
3. Start every block afresh, and serve by places used over weight. A sender owed less than a place
   a block is never served while larger ones wait.
4. The same, but each sender starts a block at a fraction of a place, which steps by the golden
   ratio with the height. It keeps no state. In `QueueTest`, three senders owed 600, 200 and 10 of
   810 places get within 10, 10 and 3 of that.

Among hand-offs, every other place goes to the earliest deadline, up to four times its sender's
share. Everyone keeps at least half their share. Our first test expected one sender's urgent
hand-offs to take three of four places; the rule gives half, and we kept the rule.

Weight counts the account as well as channel deposits. Otherwise an index publisher, which has no
channel, could be kept from posting before a cut-off.

**Floors** are a thirtieth of a block. 40,000 hand-offs in 150 blocks need 267 places a block. Three
busy lanes would leave 255 at a twentieth, and leave 270 at a thirtieth.

**Duplicates.** One queued hand-off for each lease would be smallest, but a party on the path could
hold that slot from a tiny account until the deadline passed. Each sender's copy is queued instead.
A copy of a queued version costs no check of its signatures, and the loser takes no place or fee.

**A full queue** evicts from the sender with most bytes for its weight. Reserving room by weight
needs no eviction, but among 30,000 traders each reserve would be smaller than one transaction.
