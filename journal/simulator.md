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

**One party in some schedules has real keepers.** At first a party's keepers were one store that never lost anything,
and only a second simulator, with no parties, gave keepers old disks. So nothing showed that a party which restarts from
such a quorum is safe. A quorum probes ten times a block, so only one party has one, in a quarter of the schedules with faults.

**Uniformly random cheats were too weak.** We guessed that enough seeds would make up for them.

| cheats | mutations tried | survived | seeds each |
|---|---|---|---|
| uniformly random moves | 43 | 10 | 3,000 |
| a random half of the moves in each schedule; strikes while the victim is blind or cannot save; blind acceptances and refusals | 9 of those 10, and 7 others | 6 | 5,000 |
| also three attacks of several steps (`Plots`), and cheats that keep their answers for the last block | all 45 | 3 | 2,500 for the survivors |
| also five more plots, keepers that answer alone, and a check that a hub is out by its deadline | all 52 | 1, harmless | see below |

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
`CraftedMessagesTest` has them. The cheats varied timing and documents far more than field values.
They now also alter single fields (`Replays`), which found nothing in its first 15,000 schedules.

**What stricter checks found.** Two million schedules had passed over these, because nothing looked.

| new check | failure | schedules | fix |
|---|---|---|---|
| Clients repeat ended requests, and outcomes are compared with the signed versions | An old mark was applied twice, or reported as failed. A mark or a `NOT_FOUND` that had failed took effect. | 192 of 6,000 | Marks and refusals are remembered. |
| No channel between honest parties is claimed, also with cheats about | A first end sent CLOSED to every hub but one. That hub had to refuse its neighbour's removal, and the neighbour closed their channel. | 3 of 10,000 | A party passes CLOSED to a neighbour that has not paid out. |
| A withdrawn ask is in no later version | A party that trusts anyone confirmed the withdrawal, and signed the proposal that crossed it. | 9 of 10,000 | Policy does not overrule a rejection. |
| The quick seeds must reach each `Situation` | None reached a window longer than usual, so that ledger rule went unsimulated. | | A flood books the budget as a hand-off arrives. |
| A hub makes one lease claim | It claimed a torn open, learnt that it had armed, signed CLOSED, and had to claim with that when its channel closed. | 4 of 10,000 | None: it could have handed off after the first claim. The count starts again at each signature, and the protocol's limits say so. |
| Decoders outside `protocol` and stored records are fuzzed | Four kinds of damage threw something other than `Malformed`. | | Each is checked. |

## Mutations

Run with `sim/mutate` at `f8198a9`. Of 61, 52 lose money, a save or an answer, 3 stop progress, 3 make a hub's
exit late or dear, 2 give a false reply, and 1 is harmless and was given 30,000 seeds. Each seed passes
without its mutation.

| mutation | what it does | check that fails | first seed |
|---|---|---|---|
| `r1-send-unsaved` | the host lets a signature leave before it is saved | NO_BOND_LOST | 159 |
| `r1-rely-unsaved` | relies on a complete version before it is saved | HUB_REPAID | 5639 |
| `r1-keeper-unsaved` | a keeper answers with a version that only it holds | PROGRESS | 6839 |
| `r1-twice` | reuses the number of a refused proposal | END_PAID | 58 |
| `r2-dead` | forgets a refused channel proposal | END_PAID | 98 |
| `r2-pending-move` | refunds a lease that a pending contract version names | END_PAID | 1869 |
| `r3-channel` | a channel version counts during a claim | END_PAID | 737 |
| `r3-overtaken` | forgets its proposals once a higher version is complete, before that counts | END_PAID | 1939 |
| `r3-lease` | a lease version counts during a window | NO_BOND_LOST | 191 |
| `r3-contract` | a contract version counts during a claim | END_PAID | 305 |
| `r4-unsigned` | refunds a lease that it signed and never got back | CHANNEL_PAYS | 235 |
| `r4-closed` | pays by a CLOSED version that it has only signed | HUB_REPAID | 3217 |
| `r4-highest` | pays by a pending hand-off that shows less than it signed | HUB_REPAID | 697 |
| `r4-active` | pays by a pending hand-off after it signed CLOSED | HUB_REPAID | 46 |
| `r5-one` | signs a second CLOSED version | HUB_REPAID | 1326 |
| `r5-after` | goes on renewing a lease after it has signed CLOSED | HUB_REPAID | 4108 |
| `r5-hand-off` | goes on signing a lease after a hand-off | END_PAID | 44 |
| `r5-arm-by` | adds proxies and signs version 1 after arm-by | PROGRESS | 9 |
| `r5-unarmed` | a hub signs any CLOSED version of a lease that it never signed | HUB_REPAID | 1138 |
| `r6-refund` | an end signs CLOSED at the stakes while the contract lives | END_PAID | 6 |
| `r6-split` | an end releases a pot at any split | END_PAID | 135 |
| `r6-any-lease` | an end signs a contract version that names a lease which does not count | CONTRACT_OUTLIVES_LOCKS | 307 |
| `r6-highest` | an end closes a lease by a settled version although it has signed a higher one | END_PAID | 3336 |
| `r6-higher` | an end signs a contract version above a settled one | END_PAID | 53 |
| `r7-claim` | goes on signing a contract after it has made or seen a claim | NO_BOND_LOST | 1 |
| `r7-own-claim` | goes on signing a channel while its own claim is on its way | NO_BOND_LOST | 44 |
| `r7-stale` | acts on a stale view of the ledger | END_PAID | 18529 |
| `r8-no-keeper` | keepers answer nothing | END_PAID | 2 |
| `r8-early` | forgets a closed lease as soon as its proxies are gone | CHANNEL_PAYS | 15 |
| `r8-arm-by` | a hub closes a lease that it never armed, and forgets it before arm-by | HUB_REPAID | 326 |
| `r8-greatest` | signs an earlier deadline, and keeps the lease only until that one | CHANNEL_PAYS | 1455 |
| `r8-window` | forgets a closed lease at its deadline, although a hand-off's window is open | CHANNEL_PAYS | 2717 |
| `open-early` | signs a lease before its proxies are in place | END_PAID | 0 |
| `late-arm` | takes a lease whose arm-by is as late as its first deadline | LEAVES_ALONE | 18 |
| `claims-again` | a hub claims a lease again although the ledger has shown it armed | LEAVES_ALONE | 84 |
| `closes-both` | a hub that one neighbour will not pay claims both its channels | LEAVES_ALONE | 67 |
| `no-reserve` | signs a term that its left reserve does not cover | HUB_REPAID | 15 |
| `no-paid-field` | a proxy's payout ignores the interest that has already moved | END_PAID | 0 |
| `unlock-handed` | unlocks the stakes that a hand-off took out of the channel | CHANNEL_PAYS | 0 |
| `one-cent` | a hand-off pays each hub one cent too little interest | HUB_REPAID | 0 |
| `torn-renewal` | a hub forgets the interest of a renewal that it signed and never got back | HUB_REPAID | 307 |
| `backdated` | a hub lets its lowered price start before it lowered it | HUB_REPAID | 16 |
| `overcharged` | the first end signs a close with any interest | END_PAID | 947 |
| `retry-acts-twice` | forgets the ids of old marks | REPLIES_TRUE | 203 |
| `failure-not-final` | forgets that it refused a request | REPLIES_TRUE | 38 |
| `old-disk-counts` | a keeper counts as soon as it starts, whatever its disk | SAVES_KEPT | 9294 |
| `one-keeper-saves` | an entry is saved once one keeper holds it | SAVES_KEPT | 83 |
| `closing-is-closed` | a channel with a pending claim takes a late hand-off | CHANNEL_PAYS | 3808 |
| `no-late-hand-off` | a closed channel takes no hand-off | PROGRESS | 469 |
| `partial-pot` | a short channel hands off what it has | MONEY_CONSERVED | 8 |
| `early-pot` | a pot pays before the verdict | MONEY_CONSERVED | 48 |
| `hand-off-after-verdict` | a hand-off is taken after a verdict | CHANNEL_PAYS | 37 |
| `alias-hop` | a hand-off draws on the sender's other channel | CHANNEL_PAYS | 2 |
| `highest-deadline` | a hand-off is judged by the highest version on the ledger, not the one that it shows | harmless |  |
| `no-deadline` | an open channel takes a hand-off after the deadline | CHANNEL_PAYS | 3808 |
| `no-wait` | a payment that a channel is short of is dropped | HUB_REPAID | 13486 |
| `no-cap` | a channel pays more than it holds | MONEY_CONSERVED | 8 |
| `no-expiry` | an expired release is taken | END_PAID | 435 |
| `settled-at-once` | a settled version pays with no window | END_PAID | 20998 |
| `naive` | each proxy has its own deadline and refund | CHANNEL_PAYS | 7999 |
| `no-budget` | a block opens more windows than one can answer, and answers have no priority | ANSWERS_LAND | 603 |

**`highest-deadline` changes nothing here.** It differs from the real ledger only when a hand-off
shows a lower version than the ledger holds, and then uses the held version's deadline.

- If that is later, it takes a hand-off that the real ledger refuses. But the same sender could have
  shown no version, which the real ledger judges by the held one, with the same pot and verdict.
- If it is earlier, it refuses a timely hand-off, which is the model's failure. That needs a higher
  version with an earlier deadline, signed by the whole path. Rule 5 forbids it, `DEADLINES_GROW` checks
  that in every schedule, and `r8-greatest` shows the loss without it.

`LeasesTest.aHandOffIsJudgedByTheDeadlineThatItShows` tests the rule itself.

Some edits are wider than the model's, because our party has a second or third guard. `r8-arm-by`
also lets a hub close a lease that it never armed, as the model's hub may and ours does not.
`r8-window` takes out three guards and `r3-contract` three; each survived with two edits. `naive` is a
refund of a closed channel's proxy once its deadline has passed, with no verdict.

`r6-highest` also makes an end take the late acceptance of a version that was refused, which ours ignores.
The four mutations that the model itself does not catch were not tried.

**For 0.5.0**, all 131 mutations of `sim/mutations.toml` that are not harmless were run again, and 129 were caught by a seed or by the test that they name. [The party's rarest](machines.md#mutations) are listed.
`naive` first fails at seed 12929. The ledger's `no-deadline` and `closing-is-closed` survived seeds 0 to 5,999, and those below 30,000 that end in 8 or 9. They were not sought further.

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
| 2169529, 2615319 | A contract froze below a version that an end had already recorded as complete. The party no longer knows whether its step is in the version that stood, and answers "pending" for good. The contract's own state is right. | Fixed by keeping the overtaken proposals, as a channel does. `OutcomesTest` has the cases. |

A later run from seed 10,000,000 at `c63ba8e`, with the stricter checks, was stopped after about 430,000
schedules to mend three faults of the simulator: a plot killed hosts after the faults had stopped, the audit
read a contract whose window was still open, and a forgery tripped over an altered version. It reported no
loss. It found one fault of the party.

| seed | cause | state |
|---|---|---|
| 10146239, 10181289, 10431469 | An end held a version that calls off an open, and a cheat froze the contract at the version that opens it. The end was paid, but shows the contract as frozen for good. | `Contracts.end` now also asks whether the version that stood names a lease. |

**The third million**, from seed 12,000,000 at `ac3a351`, had all the stricter checks. Seven schedules failed, and one
did not finish. No principal was lost.

| seed | cause | state |
|---|---|---|
| 12402315 | The first end withheld its signature on a renewal, agreed a later one, and then showed the first on the ledger. The later one counts interest from the term before, whose rate was lower, so the hub got 155 cents and not 171. | [Fixed](torn-renewals.md), with two more ways to underpay a hub. The seed passes. |
| 12058046, 12331578, 12605668, 12709546, 12963719 | Cheats who held a whole path signed a CLOSED version that does not fit its lease. The ledger refused it, and the audit took that for an answer that missed its window. | The audit's fault. It now expects only answers that fit, and the seeds pass. |
| 12542556 | A cheat sent one version under two step ids, and it was signed as a plain move, which needs no approval. The audit took that for the withdrawn ask. | The audit's fault: steps are not signed, and it read only the first list that it saw. It now reads them all, and the seed passes. |
| 12608019 | The cheats' invented releases multiplied, to 375,000 refused transactions by block 29. We stopped it. | The simulator's fault. Two cheats retried every release that they had invented, at each of a flood's windows. They now try each once, and a storm of submissions fails a schedule instead of hanging it. |

A run from seed 20,000,000 at `4775963`, the first with quorums, was stopped after some 100,000 schedules for two faults of the simulator.

| seed | cause | state |
|---|---|---|
| 20011445 | Our first fix of the multiplying releases only ignored floods. Thirty-four pots did the same. | Mended as above. |
| 20080279, 20094049 | A dead node's fence arrived late, with a higher epoch than its successor's, and stopped that one. A real node takes its epoch from the clock, and the simulated one did not. | It now does. [With a wrong clock](../docs/runbook.md#a-node-will-not-start) a real node needs another start. |

Fuzzing also found a damaged lease record that threw the wrong exception, which is fixed.

**The fourth million**, from seed 21,000,000 at `f8198a9`, took 51 minutes on three to five threads of a busy machine. It found no
loss and no fault of the party. Three schedules failed by faults of the checks. Each is mended, and its seed passes.

| seed | cause |
|---|---|
| 21050077 | A cheat asked under the id of its victim's own open. The audit took that open for the ask that was withdrawn. |
| 21635278 | An ask was replayed after its end had forgotten carrying it out, and so was a new one. The audit took the old step for it. |
| 21253496 | A hub signed CLOSED while its claim was on its way. The count put that claim after the signature. |

Seeds 22,000,000 to 22,074,999 then passed at `485fecf`.

**Seed 20080035** failed at `8cd1193` with an update that was done and had "acted 0 times". It had acted. Version 26 settled the contract, and the pot
paid by it in block 53. In block 80 the cheat claimed 52 contracts at version 1. The overworked keeper got 34 answers in, the cheats some more, and nine contracts
froze at version 1. All nine pots had already paid.

- The audit read the history from the frozen version. It now starts from a settled version if its lease had paid exactly that gain when the claim came.
  A stale freeze before that still fails it, and so now does a failure reported for a step that was paid (`FreezeAfterSettlementTest`).
- That test showed the same mistake in the party: an ended contract went back to showing the frozen version beside the right payout. It now keeps the settled one.
  One that still waits for another of its leases when it freezes shows the frozen version as before.
- The answers were missed because claims on contracts had no ration, and on contracts that had not paid that could have cost money. `c8b611c` rations them.
  The seed passed with the mended audit before that commit, and stays in `SchedulesTest`.

**Seeds 30172293, 30036219, 30042576 and 30157936** failed at `bf11f74` with a step that was signed after its approval was withdrawn. The audit was right.
A party kept the id of an ask only if it had shown it to its owner. For one that it had approved by itself, the withdrawal was forgotten a window after the approval would have lapsed.

- In 30172293 nobody cheats. The asker was down, came back while its ask still stood, and repeated it. Trust approved it again, and the contract settled.
  A withdrawal now keeps the id, as showing does. `SeenDealsTest` scripts this on the default clock: on the scripted scenes' usual one, no ask outlasts that memory.
- In 30042576 a cheat's change of path came late. That needs no approval, so it passed once the ask was gone. It is now refused under a withdrawn id.
- A mark is not looked up in this way, since that would add a read to every update. One that is withdrawn can still pass later if the policy then takes it unasked.

Seeds 40,000,000 to 40,199,999 all held at d2f8060.

**Seeds from 70,000,000** found four failures in 280,000.

| seed | cause | state |
|---|---|---|
| 70012455 | A slow keeper's repeats crowded out its answers, and an end lost a confirmed version. | [Fixed](further-answers.md#repeats), and the seed passes. |
| 70057886 | A cheat named a spare lease in block 59 and moved off it in block 62. `OptionAudit` looks once a window, and counted it as idle throughout. | The audit's fault. It has always restarted the count for a lease that it saw named, and now reads every version saved between two looks. |
| 70135647 | A cheat used the id of a move for a mark. The move that waited behind it took over its lease, although that was on another path, and so skipped the limit on spare leases too. | Fixed. A move's lease ends with its ask, and not only when no move is left. |
| 70174283 | A fenced copy heard of its successor's withdrawal, and failed the invariant against debt. | [The invariant's fault](claim-in-mid-step.md), and the seed passes. |

Later changes have sent 70012455, 70135647 and 70174283 on other courses, so they are not among the suite's seeds. `WatchtowerTest`, `OptionsTest` and seed 50120534 have their cases.

**Before 0.7.0**, 200,000 new seeds ran, at about 0.1 s of a core each. Ten failed. One was a fault of the party, and one still fails.

| from | seeds | commit |
|---|---|---|
| 271,000,000 | 20,000 | `babf0465` |
| 272,000,000 | 30,000 | `f9de71c8` |
| 273,000,000 | 30,000 | `8ddc5ba7` |
| 274,000,000 | 120,000 | `5838a338` |

| seed | cause | state |
|---|---|---|
| 271006105 | A rebalancing that was never signed kept the owner's withdrawal out. | [Fixed](bugs/endless-rebalancing.md). |
| 272000898 | A cheat showed a higher version in the last block of a lone withdrawal, so the hub had to prove its proxy again. | The check now allows one proof under each version. |
| 272005863 | An owner asked to close a channel that its node had not seen yet. | The simulated owner now waits for that. |
| 272017726, 273026647, 274070615, 274116409 | The audit took a lease whose pot was not judged for void. | It now waits for a claimed pot's verdict, and needs none if a torn renewal would pay the same. |
| 274027128, 274088928 | An end paid by the latest term that everyone had signed. Its hub then had an older, cheaper one stand. | If all hubs cheat, the audit now goes by the signed term. |
| 274117269 | A cheat overpaid interest by 2,345 cents, and withdrew alone by the version before while the hub's acceptance was held up. The hub got its principal and interest exactly, but the closed channel still owes it the excess. | **[It still fails](bugs/overpaid-interest.md)** `CHANNEL_PAYS`, which allows nothing to stay owed. |

We did not trace 274116409 and 274088928. They failed with the same words as the others in their rows, and pass with the same changes.

**The keepers' simulations** ran from seed 270,000,000 at `8b7f288d`: 100,000 seeds of the log and 100,000 with segments all passed. Before that, 270038702 and 270065271
had failed by [a copy that was cut short](bugs/half-a-copy.md). All 36 mutations of the keepers are caught. Two of 3,333 seeds with a standby failed by faults of the simulation, and all pass now.

| seed | cause |
|---|---|
| 270003261 | A liar made one start sign a second epoch, which was counted as a second takeover. |
| 270002842 | The standby woke before three keepers had seen the node save again, so their reports of its silence were true. |
