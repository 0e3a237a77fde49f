# Matching blotters with the messages that exist

**Problem.** A trade must open exactly once when two desks have entered the same terms, in either order, through restarts
and corrections. The protocol had an open that waits for approval, and at that time no way to withdraw one.

**Options.** Only the last was built, so there are no measurements to compare.

- A message that exchanges rows. Both sides would see what differs, but it adds to the protocol and the simulator.
- Both sides send an open, and each compares the other's. A desk that trusts its counterparty approves unasked, so the
  trade could open twice.
- The buyer offers, and the seller leaves a differing offer standing. A buyer's correction then either waits a day for
  the old offer to expire, or puts two offers out, of which both may be approved.
- The buyer offers, and the seller rejects what differs. The old offer is dead, so a correction can follow at once.

**Why the last.** A row never has two contracts under way, and that one rule gives "exactly once". It is checked against the
saved contracts, after an empty save has shown that every earlier command is on disk. So there is no attempt counter or
event cursor to get wrong in a crash, and a contract opened by hand is found the same way.

**What it costs.** A seller's correction waits for the buyer's next offer, and a pass
reads all of a party's contracts. Passes run only on news, and rest four times as long as they read.

At first the buyer saw only that it was refused. A rejection now carries a line of text, in which the seller words the
differences from the buyer's side. It is sent once and not stored for repeats, since the buyer's next offer draws another.

**Two sales.** Neither side offered, so both waited with no word of why. Only the last of these was built.

- The seller offers too. With trust on both sides a correct trade would open twice.
- A new message. It adds to the protocol, and the receiver must store it for a row that comes later.
- A notice: an open on a path that does not exist, withdrawn once it has arrived. Approving it opens nothing, and it stays at both ends as
  a failed contract, which is the storage that a later row needs.

A sale that waits for its buyer is normal, and each notice costs both ends a record. So a row keeps quiet for a window, only the
lower account speaks first, and a notice is repeated once in a longest term.

**A wrong guess.** The rejected offers were expected to go unnoticed. On the first run one differing trade put six failed
contracts into `contract list`, which now leaves failed ones out unless asked.

**Later: too many failed offers.** Twenty unmatched rows made 736 failed contracts in seven minutes on the fast clock, since the buyer kept offering in case the seller had amended.
Leaving a differing offer standing would bring back the second option's faults. So a seller that amends now says so with a notice, and the buyer otherwise waits four terms.
A correction no longer waits for the next offer. We did not repeat the seven-minute run.
That left a race, which a network test met now and then. An offer's request id holds its height, so an offer that answered a notice within the block of the rejected one was taken for a repeat of it, and the row then waited its four terms. Such an offer now waits for the next block.

**Later: trust and references.** Trust approved offers before the blotter saw them. The party now leaves an open alone if a row has its reference, and lets a reference stand for one contract at a time.
The index is in memory, rebuilt by the scan that each start already makes, so it needs no new record and no migration.

## The details in 0.7.0

In a trade id, an accent matches whether it is part of its letter or follows it. A cancelled row is not amended by the terms that it had when it was
cancelled, or by any that a cancelling file gave for the same side. It remembers the latest 32 of them. If a cancellation is the first that is heard
of a trade, it may be a reversal, so it also stops the same terms on the other side.

An offer that the seller or its blotter has rejected is made again when either side enters or amends its row, and otherwise after 8 days. A sale whose
own trade you rejected by hand is `retrying`, and asks for the offer again if you renew it. An offer that fails for another reason is made again after
a pause, which grows to 12 hours. If a row whose terms have been sent ends or gets another counterparty, the former one gets a
`notice at HEIGHT of the ended trade ID`, or `moved trade`, and its row waits again. That is repeated until it arrives, for up to 16 days.
