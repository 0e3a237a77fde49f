# check-8: the judge took the interest of an unfinished renewal for too much

**How it showed.** `keelrow check --seed 7` reported "interest is out of range". A lease's only term ran from block 288 to 432, for which the judge allowed
403 cents. Its close paid 479.

**Cause.** The judge was wrong. The first end had offered a renewal from block 432, which never completed, and had the event `RENEWAL_UNFINISHED`. The
stakes stayed lent until the close, at block 460. [The manual's formula](../../docs/reference/statement.md#recomputing-interest) gives 401.6 cents for the term, and
78.1 for those 28 blocks.

**Fix.** `Balances` lets a closed lease's interest pass its deadline only if its payer had that event for a later term. It then counts to the earliest of
`interest_through`, that term's deadline and the event's height.

**Test.** `InterestRangeTest` has this case, which failed before, and six planted errors beside it. The run's record now holds.

**Cost.** None in the product.
