# Late and wrong fixings

## The problem

`forward.1` paid at its cut-off by whatever was on the ledger. On 0.4.0, with `up --fast` and 100 lots at $2,000 with $60,000 from each end:

| what was entered | the buyer gained |
|---|---|
| `c7` for the publisher's `C7`, and the seller then marked it at $1,800 with no approval | -$20,000, by the mark |
| `--unit day` on an index posted by the tonne | +$60,000, all the seller's collateral |
| one value of 23 dates posted, at $2,100 | +$10,000 |

`fixings post` also took a value 100 times the last, a date four years ahead and `c 7`, with no question.

## When a value is final

Three rules were weighed on paper. Only the last was built.

| rule | what is wrong with it |
|---|---|
| A value is final a fixed time after it is first posted. | A correction in the last block of that time is final, so the slip has only moved. A slip that is found the next morning cannot be put right, though maturity is weeks away. |
| The cut-off moves once, by the correction time. | The same last block exists at the new cut-off. |
| Every posting must stand for the correction time, and maturity waits for it, up to a long-stop. | A publisher that keeps revising delays payment until the long-stop. Both ends already trust it with the price. |

At the long-stop a fresh revision does not count, and the last value that did stand is used. So a slip that stood for four hours and is corrected
in the last four hours before the long-stop is still paid. Waiting on would let the publisher hold the money without end.

Whether a forward has matured at a height depends only on earlier blocks. The ledger decides inside a block, and a party's directory may be ahead of the party,
so anything else would let them differ. A property test checks this block by block.

The two waits are in the terms, since rules know nothing of the network. Their usual values come from the lease length: 4 hours and 6 days by default,
25 s and 15 minutes with `--fast`. They are a judgement and were not measured. Trust takes only the usual values, because an opener that picks a
correction time of two blocks has brought the old rules back. A party is not woken by fixings. Nothing posted now can count sooner than one correction time
from now, so it looks that often, and needs no index from publishers to contracts.

## What is asked at the open

Refusing every index that its publisher has not posted would refuse the first trade on each new network, and the manual's examples. So a publisher with no
values at all gives only a warning. The worst that follows is that the stakes come back at the long-stop.

An index's first value must name its unit, which breaks programs written for 0.4.0 with a clear error. Taking it for `DAY`, as terms do, would have let
a tonne's values settle a day's contract again.

## Half days

A half day is a unit whose lot is half the index's, not a fraction in `lots`. The payoff, the limits and every client's gain stay as they were, and only the average and
the display change. The price is that a forward opened in whole days cannot be unwound by a half.

## What the simulator found

The first run with promise 9 failed at seed 803, with no cheat in it, in code that 0.4.0 also has. An end priced its settlement at maturity when it queued it.
Its own mark then completed, and it signed the old state's gain on the new state: -$3,900.54 where the rules gave +$5,407.18. An honest other end refused,
so every account ended right and the earlier checks saw nothing. A dishonest one could have signed it. The settlement is now priced when it is proposed.

Nine mutations were each caught by `PAYOUT_SET`. The first seeds are those of the commit that added them.

| mutation | what it does | check that fails | first seed |
|---|---|---|---|
| `p9-mark-pays` | with no value, a forward pays by its last mark | PAYOUT_SET | 10 |
| `p9-old-mark-unasked` | takes a mark unasked that could be a forward.1's payout | PAYOUT_SET | 17 |
| `p9-party-early` | an end settles at the cut-off, without waiting for late values | PAYOUT_SET | 0 |
| `p9-ledger-early` | the ledger pays a pot at the cut-off, without waiting for late values | PAYOUT_SET | 67 |
| `p9-slip-final` | a fresh revision does not delay maturity | PAYOUT_SET | 14 |
| `p9-fresh-counts` | a value that was corrected in time counts at the long-stop | PAYOUT_SET | 127 |
| `p9-any-unit` | a value counts in any unit | PAYOUT_SET | 0 |
| `p9-exact-name` | a name in another case does not match | PAYOUT_SET | 0 |
| `p9-stale-outcome` | signs a settlement at maturity that was priced before its last update | PAYOUT_SET | 803 |

## The details in 0.7.0

The ledger tells an accent that is part of its letter from one that follows it. So a publisher's node posts each value in every way in which that
index is posted, and a new index also in the first way. An open must use a way that is posted, or the first if none is. A blotter's row takes a posted
way by itself, and otherwise keeps its own.
