# A step cost more than was counted or shown for it (trader-1, proof-3, front-1, roll-2)

Models that tested 0.6.0 on real processes found all four.

| bug | how it showed | cause |
|---|---|---|
| trader-1 | Trust with a limit of $1 approved an unwind that restarted $17,161 of interest. A person was not shown that either, and the second end's plain re-route did it with no approval at all. | Trust, tokens and the screens each had their own sum. Only the tokens' knew of hand-offs. |
| proof-3 | A token's unwind waited across a hand-off, and restarted $7,030 uncounted. | The cost was worked out when the ask was made. The other end chooses when it is signed. |
| [front-1](front-1.md) | A withdrawn open cost interest that its token did not count. | The interest was sunk only once the lease had armed. It now is when the lease is begun. |
| [roll-2](roll-2.md) | A deal from 0.5.0 that failed after the upgrade went on counting. | Nothing read its `FAILED` entry. Now that ends the count, unless it refuses a reused id or the deal was done. |

## The fix

`StepCost.of` is the only sum. Each ask is saved with a `Consent`, which has the parts of its cost that can rise and who answers for them.
`Consents.require` works the cost out again before a lease is drafted, before a version is signed, and before a frozen contract's release.

Putting the sums side by side showed three more gaps, found by reading the code and mended with the rest.

- A token's unwind at the published price counted nothing, and could wait a day for the index to move against it.
- Trust counted interest to the maturity and not the latest maturity, and left out the second lease. With `trust_any_price` it did not count collateral
  that the other end took out.
- An open did not count the 24 minutes of a lease that backs nothing, so a short one that was withdrawn could cost more than its whole count.

## Options

| when an ask's cost has risen | verdict |
|---|---|
| Count the worst case at once, as if every contract were handed off | Not built. Each fair unwind would use up a life's interest of a limit. |
| Foresee each way in which it can rise | That was the old code, which looked through the waiting asks. Each earlier fix added a case. |
| Fail every such ask | Not built. One hub's exit would fail every unwind that waits, and each day's index every person's ask. |
| Charge the rise to the token | Not built. The party does not hold a token's limit, which may have been lowered meanwhile. |
| **By who answers for it** | Trust is charged the rise. A token's ask is `STALE`, and so is one whose interest passes what a person was shown. An unwind goes through, and leaves the collateral on the ledger. |

## Wrong guesses

The first property test measured interest at the lease's own rate, and failed at 19 of 40 seeds. A re-route may go from a cheap path back to a dearer one
within the accepted price. Hubs can raise their rates that far with no step at all, so that price is what the party has agreed to pay. The test now
measures at the accepted price, and so also checks `accept_rate`.

I made the second end's return to hubs an ask by widening `needsApproval`. That also excused it from the limit of one spare stake, which 6 of 12,000
schedules of the simulator caught, and none of the suite's 1,000.

A token's higher price first counted only on the leases in place. An owner's own top-up is not weighed again when it is signed, so a rise while one
waited counted $5,344 and could cost $10,670. It now counts on what that top-up would borrow.

## Tests

`StepCostsTest` runs random unwinds, top-ups and re-routes by a token, by trust and by a person, with hand-offs and new prices while they wait. It reads
the stake and the interest to maturity from the leases, and requires that neither rose by more than was counted or shown. It passed 2,000 seeds
(`-Dcosts.seeds=2000`). With the checks at signing and on restarts taken out, 39 of its 46 cases failed. What a step gives up against the index, and a
spare lease's interest, have only scripted tests, there and in `TokenUsesTest`.

## What is not counted

The moves that a node makes by itself count for nothing, also the one to a smaller lease after an unwind. Nor does interest after the latest maturity,
while a silent other end is waited for.
