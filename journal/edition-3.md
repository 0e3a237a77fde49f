# Edition 3, in the simulator first

Edition 3 is to shorten the tail of an exit, let a frozen contract thaw, and let ends sleep. An edition can never change once a ledger has made a block
under it. So its first rules went into the shipped classes behind a switch that only tests used.

One schedule of the simulator in three begins under edition 2, and is upgraded while it trades. The 10,000 seeds from 130,000,000 pass. Under edition 2, the
fingerprints of seeds 0 to 399 add up to the same with and without the code below.

## The tail of an exit

When a hub dies, two kinds of lease come back late. A torn open waits for its arm-by, and then for a window. A lease with a torn renewal waits for its
verdict, since the party cannot tell which term sets the interest.

**A claim on a channel ends the joining of its leases.** The waits for the arm-by were there so that no party could join a lease that the ledger had
already dealt with. Now a party joins only if every channel of the path is open in its directory. Once any is claimed, the ledger takes an empty claim or
a fast hand-off at once.

**A party whose renewal is torn repays the stakes, and leaves a stub.** That is a proxy with only the interest reserve. Any renewal that the party has
signed ends no earlier than the term that it holds, so it upholds the same pot. A party that has signed CLOSED must still wait.

| with a window of 30 blocks | edition 2 | edition 3 (`TailTest`) |
|---|---|---|
| A torn open's stake is back | 30 to 36 blocks after its arm-by, which may be 30 away | 30 to 36 blocks after the channel's claim |
| A torn renewal's principal is back | with the verdict | within 3 blocks |

| choice | why |
|---|---|
| A stub names the party that was repaid. | A channel can then work out what a change moves from the change alone. Otherwise it would need the lease's pot, whose status may not be saved. |
| A stub is marked by amounts that no proxy can have: more paid than funded. | Every stored proxy, leaf and ledger item keeps its bytes. |
| A party that could remove the whole proxy still accepts a stub. | Its neighbour may have signed the renewal although it has not. |
| The stakes are booked as `UNLOCKED`, and the stub's end as `INTEREST`. | Each proxy still has one `UNLOCKED`. |

The design has no rule against topping up a stub, since its model has no top-ups. The code took any top-up, which would have made the stub a proxy
again and locked the stakes twice.

| mutation | check that fails | first seed found, or test |
|---|---|---|
| `tail-join-after-cut`, `tail-no-cut` | `CONTRACT_OUTLIVES_LOCKS` | `TailTest` |
| `tail-repay-closed` | `END_PAID` | 316 |
| `tail-repay-late` | `END_PAID` | 1206 |
| `tail-any-stub` | `HUB_REPAID` | 135 |
| `tail-refill-stub` | `END_PAID` | 2496 |
| `tail-stub-as-proxy` | `CHANNEL_PAYS` | 95 |

Random cheats did not catch the first two, and nor did our first script. Both had the victim join during the window, and it then hears of the verdict.
The attack that works has the lease voided a whole window before it is offered, which a cheat can do since it chooses the terms.

## A contract that thaws

An end that was away for four minutes just as a step was signed found its contract frozen for good. Now each end that sees a freeze offers the other a
signed *thaw*, which names the claim's height, a new number and an expiry four windows off. The other adds its signature and sends it. The frozen version
takes that number as the contract's *floor*, nothing lower can be claimed, and a claim that shows nothing means the floor.

An end offers none after its owner has settled alone, after a lost bond, after maturity, or within a day of its last thaw. The pause between offers that
nobody takes doubles, up to six hours.

| choice | why |
|---|---|
| The new number is 64 above the last that the end holds or has refused. | It must pass every proposal that the freeze made the end drop. Those are at most 16, so nothing need be stored, and a contract that froze under an earlier release can thaw too. |
| An end that is offered too low a number answers with its own. | The ends cannot know each other's. Two messages always suffice. |
| An end thaws only when the backing lease is its last. | The design lets it thaw, and bars it from naming a lease that was refunded meanwhile. But a freeze is also how an end frees a spare pot, and a quick thaw would undo that. |
| An end that has ever released the pot never thaws. | The design waits only for the release to expire, which the lease's record does not say. |
| A settlement that is agreed while a thaw is out waits for its expiry. | Refusing it would fail the usual request just after a freeze. |
| An owner who settles alone while a thaw is out is told `DONE`, and the node claims again if the thaw lands. | The signature cannot be taken back. Since 0.9.0 [the reply waits](bugs/a-thaw-after-done.md). |

The design missed one thing. An end knew that a step had failed because its version was above the frozen one. A floor is above both, so a repeat of that
request would have been `DONE`. The record now keeps the range of numbers that each such freeze left out.

Twelve mutations break these rules, and `ThawTest` catches each. None has been found by a seed: we tried only `thaw-sign-unlanded`, on 1,500. Thawing
after CLOSED and a keeper that answers only once have no mutation of their own.

## Switching it on

Making it the latest edition moved all of the simulator's 677 tests to it, and eight failed. None was a fault of the protocol. Five looked for a frozen
contract after it had thawed, one for the longer wait of edition 2, and one killed an end at every acceptance, of which there was now a second. The last
showed a real cost: after `settle-alone` the other end offers a thaw, and so signs no release for four windows.

Reading the code found one gap. Nothing woke a contract that had frozen before the upgrade, so it would have slept until maturity. It now looks at the
edition every six hours.

| choice | why |
|---|---|
| A stub's `UNLOCKED` has a text of its own, and no new kind. | Programs that add up repayments keep working. The audit tells from the text that an `INTEREST` must follow. |
| `CONTRACT_THAWED` gives the new number, and the old one only in words. | The promise check needs no more: a version is in doubt if it lies between the last confirmed one and that number. |
| The audit looks for a confirmed version in a thaw's gap at the next confirmation. | It keeps only the highest confirmed version, so the first update after a thaw would hide the loss. |
