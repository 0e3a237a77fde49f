# A card that `replica admit` refused kept a replica's rights

A model that tested 0.7.0 found it. An operator gave `replica admit` a trader's card, and was refused. The trader then proposed an entry with a forged
transfer to the leader, and took $500,000.

**Cause.** One list said both whom a replica dials and whom it obeys. To ask the card whether it was a replica, `SeatChanges` put it on that list, and
nothing took it off. A leader did the same for a change that then failed. Reading the code showed two more ways in: a replica collected and served the
calls of anyone that it dialled, and believed their greetings about the seats.

**Fix.** The card is asked over a connection of its own. `Membership.allows` decides each call, whether it was sent or collected:

| who | may |
|---|---|
| A newcomer that a majority has approved, at the leader and while that copies the log to it | Read |
| One whose seat is in a change that some log holds | Also vote and lead, which a change whose leader has died may need |
| One whose seat is committed | Also propose entries and changes |

Taking the invitation back after a refusal would have been shorter, but would have left the rights in place for the 30 s in which `admit` tries.

**Test.** `OneKeyTest.aCardThatWasRefusedHasNoRights` tries every kind of call at every replica. The fix costs a handshake for each try of `admit`.
