# Cutting the party into machines

## The problem

The party was one state machine in 77 files. Every rule was a static function of one `Context` and a record whose fields any file could set.

- Moving the files into packages showed the size of it: the contract, lease and channel code each used the other two.
- A caller had to remember `changed` after setting a field.
- `Context.lease()` looked like a getter, but took in a waiting status, which could claim a channel.
- A height of 0 meant "none", and a lease's role was an integer.
- Decoding, with its defaults for older records, sat among the rules.

The code guards money, so the rebuild had to change neither behaviour nor stored bytes.

## The guard

A schedule's fingerprint mixes every byte that is written, sent or put in a block, with its time. So each step was run on seeds 0 to 999 against its parent commit.

| step | seeds whose fingerprint changed | why |
|---|---|---|
| Packages (300 seeds) | 0 | |
| Contract | 0 | |
| Lease, channel and account | 7 | In six, writes changed places within a batch. The seventh does not replay exactly on the parent either; see the end. |
| Statuses taken at the entry | 31 | That changes the order of work on purpose. No check failed. |

For the third row the parent was given one edit: a close that begins at height 0 is dated 1, as every other height already was. Before, it counted as not begun.

The first try at the contract changed 298 seeds. I had let a height of 0 stay 0 in memory and become 1 only on disk, so a wait ended a block sooner, but only until a restart. `Heights.of` now does it once.
No check had failed, so only the fingerprint could have shown this.

## Events are delivered at once

| option | for | against |
|---|---|---|
| A queue, drained before the batch ends | Each transition runs to its end before another machine is entered. | It changes the order of work, so the fingerprint is no guard. A refusal needs a reply event and a state to wait in. Rules 3 and 7 could read a record that has not yet heard of a claim. |
| At once (chosen) | The order of work is unchanged, and a refusal is an exception as elsewhere. | A machine can be entered again while it is sending. So invariants are checked before the write, and not after each transition. |

I did not build the queue. Facts are not events, because rules 3, 6 and 7 need the other record as it is now, and a copy that events kept up would be more state to save.

## Sealed states are products

I expected one type for a contract: Invited, Opening, Live, Settled, Disputed, Frozen, Ended, Failed. The records do not fit it. A contract can fail and then be frozen at an open that it had given up,
and it can be claimed after it has paid. So it is a `Phase` and a `Dispute`, and the one word that its owner sees is worked out from both. A lease is a `Role`, an `Agreement` and an `Exit`.

`Agreement.Abandoned` wraps another agreement. A party whose keepers hid a save could see its own signature on a lease that its record says it never signed, and no bit of such a record may be lost.

One case behaves differently. A channel's phase never goes back to open, where the old flag would have followed an older status.

## A change cannot go unsaved

Fields are private, and each mutator calls `save`, `changed` or `saveWithTheNextChange`. The last does nothing, and marks the few changes that a restart would make again, such as those that keep an exit from writing its leases.
`MachinesTest` reads the bytecode and fails for a mutator that calls none of them. Comparing each record's bytes at every flush would need no convention, but would encode every record that is only read.

## Reads have no effects

A machine now takes in waiting statuses when it is entered. `MachinesTest` follows every method of the seam through all its calls, and failed on the old getters.

My first plan was for a contract to catch up with all its leases. In an exit that would have pulled a lease's status out of its channel's turn at every update, and cost channel versions. So the lease that is already named waits: nothing is signed on the strength of it.
As a second guard, the facts of a record whose status still waits say that nothing counts. Adding that changed no seed, so the entries miss nothing that the simulator reaches.

## Invariants

Only what is cheap, and holds whatever others send, stops a running party: an invariant that a stranger could break would be a way to take a hub down. The rest are assertions.

One assertion was wrong. "A draft is above the held version" failed in seeds 1437 and 2167, where a cheat had signed a term outside its own record. It now holds only for a party that knows all that it signed.

## Mutations

The 67 mutations of the party, other than those of fast hand-offs, were each sought in seeds 0 to 1,499 after the rebuild. That caught 52. The other 15 were sought later, in seeds 0 to 5,999 of 0.5.0, and each is now caught.

| mutation | first seed, or test | check |
|---|---|---|
| `r3-overtaken` | 197 | `END_PAID` |
| `r4-highest` | 5846 | `HUB_REPAID` |
| `r5-after` | `TornRenewalsTest.aHubSignsNoRenewalAfterAClose` | the test's own |
| `r6-highest` | `CraftedMessagesTest.aSettlementThatWasRefusedIsNotAcceptedLate` | the test's own |
| `r7-stale` | `KnownFailuresTest.anEndWhoseFeedIsFrozenSignsNoPayment` | the test's own |
| `r8-window` | 1937 | `CHANNEL_PAYS` |
| `torn-renewal` | 3085 | `HUB_REPAID` |
| `p8-future-basis` | 357 | `SIGNED_AS_SEEN` |
| `p8-restart-forgets` | 4461 | `SIGNED_AS_SEEN` |
| `p9-stale-outcome` | 574 | `PAYOUT_SET` |
| `p10-overtaken` | 2596 | `OPTIONS_END` |
| `p10-orphan` | 1178 | `NO_IDLE_STAKE` |
| `p11-old-close` | 4555 | `HARM_BOUNDED` |
| `p11-late-hand-off` | 1695 | `HARM_BOUNDED` |
| `p11-black-hole` | 2450 | `HARM_BOUNDED` |

The three tests were written because 6,000 seeds missed those mutations. They show the forbidden signature or acceptance, and not a loss.
I expected `aHubWhoseFeedIsFrozenSignsNothing` to catch `r7-stale`, and it did not. An offer names its height, so a hub that is behind keeps it unread for that reason alone. A payment names none.
`p10-spare-kept`, one of the 52, is no longer caught by seeds below 1,500, and now names a test in `OptionsTest` too.

During the rebuild, all of the 15 but `r7-stale`, whose edit is unchanged, were run on 300 seeds before and after the step that rebuilt their machine. Ten changed the same seeds in the same way.
`r3-overtaken` did so but for seed 133, which I did not look into. `r6-highest`, `torn-renewal` and `p9-stale-outcome` changed no seed on either side, so that says nothing of them.

## Cost

`alternatives/party/PartyCost.java` opens 2,000 contracts through three hubs, pays once on each, and lets the middle hub die. Signatures are stand-ins, so it shows the parties' own work. The figures are for all parties together, and the exit's include the ledger.

| for each | before the contract | after | before the lease and channel | after |
|---|---|---|---|---|
| Open, KB allocated | 171.3 | 171.8 | 171.7 | 171.3 |
| Update, KB | 20.6 | 20.8 | 20.8 | 20.8 |
| Exit, KB | 35.4 | 35.7 | 35.5 | 35.7 |
| Open, µs of CPU | 156 | 158 | 158 | 164 |
| Update, µs | 15.4 | 14.1 | 15.4 | 16.0 |
| Exit, µs | 42 | 40 | 45 | 42 |

These are medians of three runs in turn on the left, and of five side by side on the right. The machine was overloaded, and CPU times varied by a fifth between runs of one build, so they can show no change under about 10%.
Three earlier runs in turn had the lease and channel 4 to 40% dearer for an open, which is why those were run again side by side.

The price is length. The package grew from 11,400 lines to 16,000. Most of that is accessors, the seam and imports, and a few hundred lines are other work that landed meanwhile.

## Smaller things

- A new channel was counted against a batch in two places. Its table now counts it, once.
- The first try of a mark was saved as a refusal whose words were a height. It is now a request of its own, `Command.FirstTry`, and the old form is converted as it is read.
- Seeds with a lying keeper did not always replay: seeds 721 and 987 each gave a second fingerprint in some JVMs, 721 before this work too. The stories of 987 parted where the node restored from its keepers. That has been mended since.
