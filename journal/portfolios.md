# Portfolios

## The problem

Each forward has its own lease and its own collateral, for its whole life. A model that tried 0.8.0 as a customer made three round trips, and had
$630,000 locked for a flat book. A hedge that had earned $76,569 paid $43,333, because the collateral was also a cap. A desk needs its trades netted,
its stakes to follow its risk, and its gains in hand.

[The reference](../docs/reference/portfolio.md) has the rules. They were first checked in a small exhaustive model of one honest end against everyone
else. This page has what building them changed or decided.

## What the protocol gained

No ledger item, signed document or keeper's duty is new, and hubs see only ordinary leases. There are two new questions to a contract's rules.

| question | why nothing less would do |
|---|---|
| When does *this state* mature? | If a claim started the close-out, the claimant would choose the prices, and a winner that is off would have no protection. |
| What does a lease pay that the state has left? | Without it a gain could only be taken out as a lower stake, and so never beyond the winner's own stake. |

## Orders, and one rule for what may be signed

The design had a free operation, with any curve, stakes and payment, and five rules on what an honest end signs of those.

| option | what it costs |
|---|---|
| A free operation, and a check for each rule | An approver must read the stakes and the payment too. A blotter's row that matches a trade would approve whatever came with it, up to the limit. |
| **An order, and an operation that must be just what the order gives now** | Nobody can choose odd stakes. |

So the rules on the curve, on closing, on being short and on matured months are each written once, in the function that drafts an operation. A waiver
is a kind of order, so no trade is one by accident. An order has nothing that depends on the state, so it travels as an ordinary update, and its
repeats, tokens and approvals needed no new code.

## Where the payments are added up

The limit counts an end's stake and its net payments. The design kept that sum in each end's record. But a version can complete and then be undone by a
freeze, and an overtaken one can stand after all, so the record would need to know which payments to take back. The sum is in the signed state instead,
which is right under whatever version stands. That takes eight bytes, and leaves the lots 89 of 160 in place of 98. Three indexes of 15 months at 8,191
lots need 87.

## When the next move may begin

A state names only its last payment, so a later move would make the ledger refund the lease that still owes the earlier one.

| wait until | what goes wrong |
|---|---|
| The old lease has paid this end | A proxy that owes an end nothing can stay for as long as its hub is silent. One hub could then block every top-up. |
| **Its CLOSED version counts, or its pot has paid** | Nothing that I found. |

The second end also declines a new lease until then. If it only held back its signature, the first end would have signed by then, and would claim the
contract four minutes later.

## Smaller decisions

| decision | why |
|---|---|
| An open may name any curve that counts and is under 30 days old, and not only the latest. | It has no lots, so no curve can call it. Otherwise an invitation would lapse with each day's curve. |
| Between curves, a margin step waits for ten quiet minutes. | The design stepped only after a curve, so a flat book kept its stakes for a day. A step at once would make the next trade stale. |
| A call that prices have undone is met by agreeing the same book at the newer curve. | That needs no hub and no room. |
| No node queues its portfolios' moves one behind the other. | A move that finds no room fails and is tried again after two blocks, which has the same effect. One that waits for a silent end then holds up no other. |
| A trade's id is saved with the complete version, and not with the signature. | A second trade under that id would have to be built on that version. A failed step then needs no undoing. |
| A portfolio looks at its publisher every four hours, and nothing tells it of a curve. | A seal is seen before it counts, so the next look is at the very block. |
| The ledger finds a price by height, and skips seals that were overtaken. | Its work for one payout then grows with the days, and not with the seals that a publisher has paid for. |

## In the simulator

About a third of the schedules keep portfolios beside everything else. The audit's second model tries each block in turn, and takes its book from the
trades that an end told its owner of, and not from the state's cash. Of 20,000 schedules, 1,197 had a portfolio that paid twice, 495 a close-out after a
payment, 189 a close-out of a frozen portfolio, 62 a trade after a thaw, and 27 a payment from a pot after a freeze. That last is thin, so
`PayingMovesTest` scripts it, with the other ways to dodge a payment.

No seed found a fault in the rules or the party. Two faults were found by reading, before any seed ran:

- A top-up that was signed in time can complete after the state before it has matured. The settlement that was queued meanwhile would then have been
  signed for a portfolio that was not mature at all. Until now, nothing could put a maturity off once it had come.
- A move that pays and keeps its stakes looked like a re-route, and would have left its hubs each time.

My first checks passed too easily, and the mutations showed it:

- `CALLS_MET` excused any schedule in which an owner closed a channel. Every schedule ends with that, so it could never fail.
- `WITHIN_LIMIT` looked only at what was lost in the end. Few portfolios lose their whole stake, so it now weighs every signature too.
- Of the first workload's orders, one in twelve was done. The rest went to portfolios that had not opened or had ended.

`sim/mutate` catches all 32 mutations, whose names start with `portfolio-`:

| mutation | caught by |
|---|---|
| It lets a curve count although it was corrected in time. | `CALLS_ACT`, seed 2 |
| It prices a month that has no index value at nothing. | `END_PAID`, seed 6 |
| It asks a margin for bought months only. | `CALLS_ACT`, seed 2 |
| It makes no call when an end is short. | `CALLS_ACT`, seed 2 |
| It makes no call after 30 days. | `END_PAID`, seed 6 |
| It closes at the first seal after a call. | `END_PAID`, seed 2 |
| It closes out at the curve that made the call. | `CALLS_ACT`, seed 2 |
| With no curves, it waits for the last long-stop. | `CALLS_ACT`, seed 1 |
| It pays more than the payer's stake. | `PAYS_ONCE`, seed 640 |
| It does not take a payment out of the cash. | `END_PAID`, seed 0 |
| The ledger refunds the lease that owes a payment. | a script |
| The ledger forgets the payment of a settled version. | a script |
| The ledger knows of no close-out, and pays at the last cut-off. | `CALLS_ACT`, seed 8 |
| It signs an operation that its order does not give. | `MARGIN_HELD`, seed 6 |
| It signs on a curve that is 30 days old. | a script |
| It trades a month that has no price. | `MARGIN_HELD`, seed 180 |
| It signs while it is closing. | a script |
| It settles unasked before it has matured. | `CALLS_ACT`, seed 27 |
| It settles although a top-up has put off the maturity. | a script |
| It signs a trade that leaves an end short, with no waiver. | `MARGIN_HELD`, seed 5 |
| It trades a matured month at any price. | `MARGIN_HELD`, seed 930 |
| It signs past its limit. | `WITHIN_LIMIT`, seed 2 |
| It counts only the stake against its limit. | `WITHIN_LIMIT`, seed 645 |
| It signs a payment by another lease than the one that it leaves. | `PAYS_ONCE`, seed 180 |
| It signs a payment by the lease that it stays on. | `PAYS_ONCE`, seed 8 |
| It moves again before the last payment is made. | a script |
| It signs a move back onto the lease that owes a payment. | a script |
| It closes the lease that owes a payment at its stakes. | `PAYS_ONCE`, seed 0 |
| With no rules, it takes an old lease for one that is refunded. | a script |
| It lets a trade's id act twice. | `PAYS_ONCE`, seed 6 |
| It pays a whole stake with no person. | `MARGIN_HELD`, seed 200 |
| It never asks for a margin step. | `CALLS_MET`, seed 1400 |

## What is left

- The ledger's work for one `CollectPot` can reach about 250 curves of 340 months, for terms and seals that are made for it. That was not timed.
- A portfolio's stakes have been tried only at the simulator's sizes. How long 30,000 margin steps take after one curve was not measured.
