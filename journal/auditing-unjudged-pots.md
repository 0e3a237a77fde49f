# Auditing an exit whose pots are not judged yet

## The problem

The audit waited until no window was open, and then asked for a verdict on every lease in a closed channel. After a fast exit of 390,000 leases, windows stay open for
13 minutes, while the hubs have long been repaid.

## Options

| option | result |
|---|---|
| Always wait for the last verdict | It adds 13 minutes to every run, and never looks at the state that is new: repaid on a pot that could still go back. Kept as `until_judged`. |
| Take an unjudged pot as funded | A late or invented pot would count, which is the very fault to look for. |
| **Work out each verdict from the first end's documents** | Chosen. A pot that must go back funds nothing, and the audit waits until it has gone. |

The audit skips a window only once a covering version is shown in it. Skipping those opened by the pot's own sender would have been simpler, but other parties claim too.

## Keeping `repaid_s` honest

It came only from each hub's total of what it has yet to recover, which is the product's own count and was being rewritten at the same time.
It is now the later of that and the block of the last repayment among the hubs' events, lease by lease. With no such event it is absent.

The ledger's bytes could not be had from the blocks, which carry statuses and not transactions. Working them out from the statuses would have been a guess,
so a replica now keeps the sizes of its last 1,000 blocks, and the drill asks for them as it goes.

## What went wrong

My first scenarios killed the hub 20 s after the book opened, to be short. Two of them ran clean with no fast hand-off at all, because a lease younger than a window goes in full.
The report's `pots.fast` showed it. They now wait 62 s, and expect that count.

With deposits parked, `exit.contracts` was 7,639 of 7,800: the victims began to hand off before the word came. That scenario expects `totals.handoffs` instead.

## The drill's marks

`Bulk` called a reply prompt if it took under twice the quickest ever seen. After one quick reply on a slow network no other was prompt, and calls stayed at 32.
A minimum over recent calls would rise with our own queue without end. It is now taken again from calls made while the lanes were at their narrowest.
