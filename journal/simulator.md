# Simulating the real state machines against cheats

**Problem.** The exhaustive model checks one honest party on one lease. It says nothing about our
code, two honest parties making progress, many leases on a channel, or interest to the cent.

## Decisions

**Cheats run the production party.** A cheat written from nothing would have to reimplement the
protocol just to get an honest party into an interesting state. Ours run the real `Party`, and a
layer around it censors its messages, hides disputes from it, rolls back its disk and uses its key.
The stand-in signature is the digest and the key, so "have the cheats seen this signature" is a set
lookup, and they can complete any document that an honest party has let out.

**The verdict is the cash-out.** We check what each account holds at the end against the signed
documents, and do not compare internal states. The audit therefore survives changes to the party.

**Uniformly random cheats were too weak.** We guessed that enough seeds would make up for them.

| cheats | mutations tried | survived | seeds each |
|---|---|---|---|
| uniformly random moves | 43 | 10 | 3,000 |
| a random half of the moves in each schedule; strikes while the victim is blind or cannot save; blind acceptances and refusals | 9 of those 10, and 7 others | 6 | 5,000 |
| also three attacks of several steps (`Plots`), and cheats that keep their answers for the last block | all 45 | 3 | see below |

After the first row we also widened two edits, `r2-pending-move` and `r5-hand-off`, to take out a
second guard that covered for the first.

## What it found

Seeds are left out because they change with the code. The first five came in the first few thousand
schedules.

| failure | effect | fix |
|---|---|---|
| A proxy's proposal overtook its lease's offer, and the refusal ended the open. | 668 of the first 2,000 schedules could not open a contract. | Ask again. |
| A cheat refused version 2, claimed with it, and delivered its acceptance of version 4 in the window's last block. Completing 4 erased the party's memory of 2, which then stood. | The stake in that proxy was never collected. | Keep overtaken proposals until the version above counts. |
| A cheat froze a contract at version 0 and only then invited the other end, which had ignored the status of a contract that it did not know. | Confirmed updates could never be enforced, and the stake stayed in the pot. | Remember such claims and refuse the open. |
| The second end kept version 1 and went silent. | The first end waited for ever, with its stake locked. | Freeze the contract after a time. |
| A neighbour never answered a proxy's add. | The lease and its contract never ended. | Claim the channel after a time. |
| Rebalancing spent a hub's ledger account down to the reserve for hand-offs. | It could take no lease, and could not pay for a channel claim. | Reserve for channel claims, and leave room to grow. |
| A keeper answered from a write that only it held. The answer carried the party's own signature, and the party restarted from the other two. 3 schedules in 14,000. | A channel closed at a version for which the party had no proofs, so its proxies were stuck. | A keeper shows only what is committed or what a second keeper holds. |

The last one is a hole in the design as we had read it. Rule 1 says that a signature is saved before
it leaves, and we had applied that to the party but not to its keepers.

The audit was wrong too, in four ways: it did not know that a failed open may end at a version with
no lease, that an end which claims gives up versions that reach it afterwards, that a proxy which
owes a party nothing may stay, or that a repeated command can undo a later one.

**What it missed.** After 300,000 clean schedules, a model review of the party found further bugs
that need messages which these cheats do not make, such as a path that names no account.
`CraftedMessagesTest` has them. The cheats vary timing and documents far more than field values.

## Mutations

Run with `sim/mutate` on the code before that review's fixes. Of 45, 39 lose money or an
answer, 3 fail only the progress check, and 3 survive.

| mutation | what it does | check that fails | first seed |
|---|---|---|---|
| `r1-send-unsaved` | the host lets a signature leave before it is saved | NO_BOND_LOST | 64 |
| `r1-rely-unsaved` | relies on a complete version before it is saved | CONTRACT_OUTLIVES_LOCKS | 8609 |
| `r1-keeper-unsaved` | a keeper answers with a version that only it holds | PROGRESS | 2279 |
| `r1-twice` | reuses the number of a refused proposal | END_PAID | 47 |
| `r2-dead` | forgets a refused channel proposal | END_PAID | 59 |
| `r2-pending-move` | refunds a lease that a pending contract version names | END_PAID | 379 |
| `r3-channel` | a channel version counts during a claim | HUB_REPAID | 285 |
| `r3-overtaken` | forgets its proposals once a higher version is complete, before that counts | END_PAID | 838 |
| `r3-lease` | a lease version counts during a window | NO_BOND_LOST | 722 |
| `r3-contract` | a contract version counts during a claim | END_PAID | 1125 |
| `r4-unsigned` | refunds a lease that it signed and never got back | HUB_REPAID | 326 |
| `r4-closed` | pays by a CLOSED version that it has only signed | NO_BOND_LOST | 614 |
| `r4-highest` | pays by a pending hand-off that shows less than it signed | HUB_REPAID | 1415 |
| `r4-active` | pays by a pending hand-off after it signed CLOSED | END_PAID | 532 |
| `r5-one` | signs a second CLOSED version | HUB_REPAID | 9985 |
| `r5-hand-off` | goes on signing a lease after a hand-off | END_PAID | 5 |
| `r5-arm-by` | adds proxies and signs version 1 after arm-by | PROGRESS | 17 |
| `r5-unarmed` | a hub signs any CLOSED version of a lease that it never signed | HUB_REPAID | 1266 |
| `r6-refund` | an end signs CLOSED at the stakes while the contract lives | END_PAID | 87 |
| `r6-split` | an end releases a pot at any split | END_PAID | 57 |
| `r6-any-lease` | an end signs a contract version that names a lease which does not count | CONTRACT_OUTLIVES_LOCKS | 4697 |
| `r7-claim` | goes on signing a contract after it has made or seen a claim | NO_BOND_LOST | 40 |
| `r7-own-claim` | goes on signing a channel while its own claim is on its way | NO_BOND_LOST | 13 |
| `r7-stale` | acts on a stale view of the ledger | HUB_REPAID | 2509 |
| `r8-no-keeper` | keepers answer nothing | HUB_REPAID | 1279 |
| `r8-early` | forgets a closed lease as soon as its proxies are gone | CHANNEL_PAYS | 197 |
| `open-early` | signs a lease before its proxies are in place | END_PAID | 0 |
| `late-arm` | takes a lease whose arm-by is as late as its first deadline | survives |  |
| `no-reserve` | signs a term that its left reserve does not cover | HUB_REPAID | 545 |
| `no-paid-field` | a proxy's payout ignores the interest that has already moved | END_PAID | 0 |
| `unlock-handed` | unlocks the stakes that a hand-off took out of the channel | CHANNEL_PAYS | 0 |
| `one-cent` | a hand-off pays each hub one cent too little interest | HUB_REPAID | 0 |
| `closing-is-closed` | a channel with a pending claim takes a late hand-off | CHANNEL_PAYS | 2056 |
| `no-late-hand-off` | a closed channel takes no hand-off | PROGRESS | 45 |
| `partial-pot` | a short channel hands off what it has | MONEY_CONSERVED | 45 |
| `early-pot` | a pot pays before the verdict | MONEY_CONSERVED | 155 |
| `hand-off-after-verdict` | a hand-off is taken after a verdict | HUB_REPAID | 19 |
| `alias-hop` | a hand-off draws on the sender's other channel | CHANNEL_PAYS | 5 |
| `highest-deadline` | a hand-off is judged by the highest version on the ledger, not the one that it shows | survives |  |
| `no-deadline` | an open channel takes a hand-off after the deadline | CHANNEL_PAYS | 2056 |
| `no-wait` | a payment that a channel is short of is dropped | END_PAID | 5 |
| `no-cap` | a channel pays more than it holds | MONEY_CONSERVED | 5 |
| `no-expiry` | an expired release is taken | survives |  |
| `settled-at-once` | a settled version pays with no window | END_PAID | 5395 |
| `no-budget` | a block opens more windows than one can answer, and answers have no priority | ANSWERS_LAND | 213 |

Each survivor was given 2,500 seeds. The reasons are our reading, and not proofs:

- `highest-deadline` needs a renewal with an earlier deadline, which our party never signs.
- `late-arm` should cost a hub a channel claim and no money, and the audit does not count claims.
- `no-expiry` is a real gap, and also survived 6,000 seeds. It needs a frozen contract, a release at
  a worse split than the outcome, and a cheat that keeps it until it expires but not until maturity.
  `PayoutsTest` tests the expiry directly.

The model's `naive` mutation, a deadline in each proxy, is another design and not an edit, so it was
not tried. Nor were the four that the model itself does not catch, or its variants of rule 8 on how
long to keep a CLOSED version, other than `r8-early`.

## Long runs

| seeds | code | failures |
|---|---|---|
| 100,000 to 399,999 | after the fixes above, before `Plots` and the review | 0 |
| 2,000,000 to 2,004,999 | after the review's fixes | 0 |
| 1,000,000 to 1,999,999 | `04d163d`, after the review's fixes | 4, below |
| 2,000,000 to 2,999,999 | with those four fixed, and no bare hand-offs from parties | 3, at the end |

The fastest 100,000 took 112 s on 8 threads of a busy 32-core machine.

Two of the million's four failures were bugs in the party, and two were faults of the audit. The
seeds replay only at `04d163d`.

| seed | check | cause | fix |
|---|---|---|---|
| 1985554 | `BOOKS_AGREE` | The party refused a payment because the contract was not open yet. A repeat that was already on its way was carried out, after the client had heard "failed". | A failure is final for its request id (`aa2398c`). |
| 1117238 | `PROGRESS` | A cheat claimed with version 4 and delivered its acceptance of version 6 in the window's last block. The party recorded the step as done in 6, but 4 stood, so the client heard "pending" for ever. | An acceptance after a claim leaves the version pending (`cfe94e5`). |
| 1741825 | `END_PAID` | A cheat's bare hand-off left a closed channel short until block 28. An honest end's proxy became owed at block 25, after the cash-out had checked the channels, and the audit ran at block 27. | The cash-out waits for the channels to pay, and checks them, a second time. |
| 1939627 | `HUB_REPAID` | A hub signed a renewal at a lower rate, saw it complete only on the ledger, and renewed again. The audit ran the old rate through that term, and asked for 464 cents where 273 were due. | The audit counts terms that the ledger showed, below the last that the hub held. |

We replayed all four at `04d163d`. With only the audit's fixes, 1741825 runs one block longer and
pays the missing 1,295,205 cents, 1939627 passes with an unchanged trace, and the other two still
fail. With the party's two fixes as well, those two reach the same situation and pass: the repeats
of the payment are refused, and the step is reported done in version 4.

The second million lost no money. Its three failures were all of progress, in storms with cheats.

| seed | cause | state |
|---|---|---|
| 2760509 | A draining hub declined a renewal while the ledger was still at height 0, which also meant "has not failed". It never scheduled the hand-off. | Fixed, and the seed passes. |
| 2169529, 2615319 | A contract froze below a version that an end had already recorded as complete. The party no longer knows whether its step is in the version that stood, and answers "pending" for good. The contract's own state is right. | Open. It needs the overtaken proposals kept, as a channel keeps them. |
