# A token's unwinds cost interest that its limit did not count

**Found by** a model that tested 0.7.0.

**How it showed.** A token with a limit of $0.10 unwound one lot at a time. In 30 s that caused 69 moves, which cost $1.20, and nothing was counted.

**Cause.** `StepCost` gave an unwind no interest, though the node follows it with a move to a smaller lease.

**Fix.** Any step that changes the stakes counts a spare lease of the new size, as a re-route does. That holds for trust too.

**Test.** `StepCostsTest.anUnwindCountsTheSecondLeaseThatItCauses`.

**Cost.** At the first end an unwind uses up to 17 days' interest of a limit, which is 1.1% of the remaining collateral at 24% a year.

**Not chosen.** The node could move only when the interest saved outweighs a spare lease. Against a spare's usual cost, that would not bound the worst case.
Against its worst cost, an unwind of under half the lots would free no collateral in a contract's last 17 days.

**Left.** By reading, a move that fails is tried again every few hours with no end, and the tries are not counted one by one. An end that made each of
them fail slowly for months could pass what was counted. That was not tried.
