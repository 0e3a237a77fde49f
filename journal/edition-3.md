# Edition 3, in the simulator first

Edition 3 is to shorten the tail of an exit, let a frozen contract thaw, and let ends sleep. An edition can never change once a ledger has made a block
under it. So its rules go into the shipped classes as they are built, and no real process can follow it until all are there.

`Edition.LATEST` is still 2, and a replica refuses anything higher. `RuleBook.withUnfinishedEdition` is the switch, and only tests call it. We did not
move the simulator's ordinary seeds to the new edition, since they are what guards the one that users run.

    sim/run --unfinished --count 10000

One such schedule in three begins under edition 2, and is upgraded while it trades.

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

## What is missing

- Thaws, ends that sleep, and bundles.
- The node's books and the drill's audit have never seen a stub, and the API does not show one as such.
